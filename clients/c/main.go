// Command c is the client as a C library, which blindlot.h describes. It only translates between C and package mobile.
package main

// #include "blindlot.h"
import "C"

import (
	"encoding/json"
	"errors"
	"runtime/cgo"
	"strings"
	"unsafe"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/mobile"
)

func main() {}

type object = map[string]any

func failure(err error) object { return object{"code": call.CodeOf(err), "message": err.Error()} }

// result returns a function's value or its error, as JSON that the caller frees.
func result(value object, err error) *C.char {
	if err != nil {
		value = object{"error": failure(err)}
	}
	text, _ := json.Marshal(value) // strings, numbers and bytes always encode
	return C.CString(string(text))
}

// decode reads an argument's JSON. It refuses unknown keys, so that a newer caller's wish is never ignored.
func decode(text *C.blindlot_text, into any, code call.Code) error {
	decoder := json.NewDecoder(strings.NewReader(C.GoString(text)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return call.Wrap(code, err)
	}
	return nil
}

func clientOf(handle C.blindlot_handle) *mobile.Client {
	return cgo.Handle(handle).Value().(*mobile.Client)
}

func exchangeOf(handle C.blindlot_handle) *exchange { return cgo.Handle(handle).Value().(*exchange) }

//export blindlot_open
func blindlot_open(options *C.blindlot_text, callback C.blindlot_callback, context unsafe.Pointer) *C.char {
	return result(open(options, newHost(callback, context)))
}

func open(text *C.blindlot_text, app *host) (object, error) {
	var options struct {
		Config  []byte
		Folder  *string
		Account bool
	}
	err := decode(text, &options, call.InvalidConfig)
	if err != nil {
		return nil, err
	}
	if app == nil && (options.Folder == nil || options.Account) {
		return nil, call.Wrap(call.InvalidConfig, errors.New("the app's own storage or account needs a callback"))
	}
	var storage mobile.Storage = app
	if options.Folder != nil {
		if storage, err = mobile.DirStorage(*options.Folder); err != nil {
			return nil, err
		}
	}
	var account mobile.Account
	if options.Account {
		account = app
	}
	client, err := mobile.NewClient(options.Config, storage, account)
	if err != nil {
		return nil, err
	}
	return object{"client": cgo.NewHandle(client), "development": client.Development()}, nil
}

//export blindlot_prepare
func blindlot_prepare(client C.blindlot_handle, draft *C.blindlot_text) *C.char {
	if draft == nil {
		clientOf(client).Prepare()
		return result(object{}, nil)
	}
	var q question
	if err := decode(draft, &q, call.Rejected); err != nil {
		return result(nil, err)
	}
	return result(object{}, q.prepare(clientOf(client)))
}

//export blindlot_network_changed
func blindlot_network_changed(client C.blindlot_handle) { clientOf(client).NetworkChanged() }

//export blindlot_status
func blindlot_status(client C.blindlot_handle) *C.char {
	s, err := clientOf(client).Status()
	if err != nil {
		return result(nil, err)
	}
	status := object{"tokens": s.Tokens, "redraws": s.Redraws, "steeringSuspected": s.SteeringSuspected, "evidence": s.Evidence}
	if s.QuestionsLeft >= 0 {
		status["dailyQuota"], status["questionsLeft"] = s.DailyQuota, s.QuestionsLeft
	}
	return result(status, nil)
}

//export blindlot_close
func blindlot_close(client C.blindlot_handle) *C.char {
	return result(object{}, clientOf(client).Close())
}

//export blindlot_new_call
func blindlot_new_call(client C.blindlot_handle, timeoutMillis C.int64_t) C.blindlot_handle {
	return C.blindlot_handle(cgo.NewHandle(&exchange{call: clientOf(client).NewCall(int64(timeoutMillis))}))
}

//export blindlot_send
func blindlot_send(handle C.blindlot_handle, text *C.blindlot_text) *C.char {
	var q question
	if err := decode(text, &q, call.Rejected); err != nil {
		return result(nil, err)
	}
	e := exchangeOf(handle)
	value, err := e.send(q)
	about, _ := value["verification"].(object)
	if err != nil {
		about = failure(err)
		value = object{"error": about}
	}
	about["timing"] = e.call.Timing()
	return result(value, nil)
}

//export blindlot_read
func blindlot_read(handle C.blindlot_handle) *C.char { return result(exchangeOf(handle).read()) }

//export blindlot_refill
func blindlot_refill(handle C.blindlot_handle) *C.char {
	return result(object{}, exchangeOf(handle).call.Refill())
}

//export blindlot_cancel
func blindlot_cancel(handle C.blindlot_handle) { exchangeOf(handle).call.Cancel() }

//export blindlot_release
func blindlot_release(handle C.blindlot_handle) {
	if e, ok := cgo.Handle(handle).Value().(*exchange); ok {
		e.call.Cancel()
	}
	cgo.Handle(handle).Delete()
}

//export blindlot_explain
func blindlot_explain(text *C.blindlot_text) *C.char {
	code := call.Code(C.GoString(text))
	return result(object{"advice": code.Advice(), "refusal": code.Refusal()}, nil)
}
