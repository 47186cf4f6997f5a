package main

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"syscall/js"

	"larchmere.example/blindlot"
)

// promise runs work on a goroutine, since Go may not block while JavaScript waits for a call to return.
func promise(work func() (any, error)) js.Value {
	executor := js.FuncOf(func(_ js.Value, args []js.Value) any {
		go func() {
			if result, err := work(); err != nil {
				args[1].Invoke(map[string]any{"code": string(blindlot.CodeOf(err)), "message": err.Error()})
			} else {
				args[0].Invoke(result)
			}
		}()
		return nil
	})
	defer executor.Release()
	return js.Global().Get("Promise").New(executor)
}

// async returns a function that returns the promise of work's result.
func async(work func(args []js.Value) (any, error)) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any {
		return promise(func() (any, error) { return work(args) })
	})
}

// await waits for a promise to settle, or for ctx to end.
func await(ctx context.Context, promised js.Value) (js.Value, error) {
	fulfilled, rejected := make(chan js.Value, 1), make(chan js.Value, 1)
	var handlers [2]js.Func
	for i, outcome := range []chan js.Value{fulfilled, rejected} {
		handlers[i] = js.FuncOf(func(_ js.Value, args []js.Value) any {
			handlers[0].Release()
			handlers[1].Release()
			outcome <- args[0]
			return nil
		})
	}
	promised.Call("then", handlers[0], handlers[1])
	select {
	case value := <-fulfilled:
		return value, nil
	case reason := <-rejected:
		if js.Global().Call("Object", reason).Get("code").Equal(js.ValueOf("ECONNREFUSED")) {
			return js.Undefined(), syscall.ECONNREFUSED // by which the client knows that it is not offline
		}
		return js.Undefined(), errors.New(js.Global().Call("String", reason).String())
	case <-ctx.Done():
		return js.Undefined(), ctx.Err()
	}
}

func jsBytes(data []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

// goBytes copies a Uint8Array. Undefined gives nil.
func goBytes(array js.Value) []byte {
	if array.IsUndefined() {
		return nil
	}
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

// jsFields returns pairs of a name and a value.
func jsFields(header http.Header) (pairs []any) {
	for name, values := range header {
		for _, value := range values {
			pairs = append(pairs, []any{name, value})
		}
	}
	return pairs
}

func goFields(pairs js.Value) http.Header {
	header := http.Header{}
	for i := range pairs.Length() {
		pair := pairs.Index(i)
		header.Add(pair.Index(0).String(), pair.Index(1).String())
	}
	return header
}
