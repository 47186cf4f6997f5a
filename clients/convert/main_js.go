package main

import "syscall/js"

// main defines blindlotConvert(step, ...inputs), which returns the code and the result.
func main() {
	js.Global().Set("blindlotConvert", js.FuncOf(func(_ js.Value, args []js.Value) any {
		var inputs [][]byte
		for _, arg := range args[1:] {
			input := make([]byte, arg.Length())
			js.CopyBytesToGo(input, arg)
			inputs = append(inputs, input)
		}
		code, result := run(args[0].String(), inputs)
		out := js.Global().Get("Uint8Array").New(len(result))
		js.CopyBytesToJS(out, result)
		return []any{code, out}
	}))
	select {}
}
