//go:build !js

package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
)

// The arguments are a step and the size of each of its inputs, which come on standard input.
// Standard output gets a line with the code, and then the result.
func main() {
	if len(os.Args) < 3 || steps[os.Args[1]] == nil {
		log.Fatal("only the Python package blindlot runs this program")
	}
	var inputs [][]byte
	for _, digits := range os.Args[2:] {
		size, err := strconv.ParseUint(digits, 10, 31)
		if err != nil {
			log.Fatal(err)
		}
		input := make([]byte, size)
		if _, err := io.ReadFull(os.Stdin, input); err != nil {
			log.Fatal(err)
		}
		inputs = append(inputs, input)
	}
	code, result := run(os.Args[1], inputs)
	if _, err := fmt.Printf("%s\n%s", code, result); err != nil {
		log.Fatal(err)
	}
}
