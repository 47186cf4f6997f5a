package main

// #include <stdlib.h>
// #include "blindlot.h"
//
// // Go cannot call a pointer to a function by itself.
// static int invoke(blindlot_callback callback, void *context, blindlot_request request, const char *name,
//                   const void *input, size_t input_size, void **output, size_t *output_size) {
//   return callback(context, request, name, input, input_size, output, output_size);
// }
import "C"

import (
	"errors"
	"runtime"
	"unsafe"
)

// A host is the app's callback, as a mobile.Storage and a mobile.Account.
type host struct {
	callback C.blindlot_callback
	context  unsafe.Pointer
}

// newHost returns nil for no callback. A request that hangs can outlast its client's Close,
// so only the garbage collector knows when the app may free its context.
func newHost(callback C.blindlot_callback, context unsafe.Pointer) *host {
	if callback == nil {
		return nil
	}
	h := &host{callback, context}
	runtime.AddCleanup(h, func(last host) { _, _ = last.ask(C.BLINDLOT_DONE, "", nil) }, *h)
	return h
}

func (h *host) ask(request C.blindlot_request, name string, input []byte) ([]byte, error) {
	defer runtime.KeepAlive(h)
	cName := C.CString(name)
	defer C.free(unsafe.Pointer(cName))
	var output unsafe.Pointer
	var size C.size_t
	failed := C.invoke(h.callback, h.context, request, cName, unsafe.Pointer(unsafe.SliceData(input)), C.size_t(len(input)), &output, &size)
	defer C.free(output)
	data := C.GoBytes(output, C.int(size))
	if failed != 0 {
		return nil, errors.New(string(data))
	}
	return data, nil
}

func (h *host) tell(request C.blindlot_request, name string, input []byte) error {
	_, err := h.ask(request, name, input)
	return err
}

func (h *host) Lock() error                         { return h.tell(C.BLINDLOT_LOCK, "", nil) }
func (h *host) Unlock() error                       { return h.tell(C.BLINDLOT_UNLOCK, "", nil) }
func (h *host) Load(name string) ([]byte, error)    { return h.ask(C.BLINDLOT_LOAD, name, nil) }
func (h *host) Save(name string, data []byte) error { return h.tell(C.BLINDLOT_SAVE, name, data) }

func (h *host) Token() (string, error) {
	token, err := h.ask(C.BLINDLOT_TOKEN, "", nil)
	return string(token), err
}
