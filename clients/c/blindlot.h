// The C interface to Blindlot's client. "make c-library" builds libblindlot.a, and the Swift package is built on it.
//
// A function that returns char * returns a JSON object, which the caller releases with free. A failure is
// {"error": {"code": "offline", "message": "..."}}, with one of the manual's codes. Arguments are only read during the call.
// Any thread may call any function. Those that say so block, and the others return at once.
#ifndef BLINDLOT_H
#define BLINDLOT_H

#include <stddef.h>
#include <stdint.h>

// A handle names a client or a call until it is given to blindlot_release. Any use after that ends the process.
typedef uintptr_t blindlot_handle;

// Text in UTF-8, which ends in a zero byte.
typedef const char blindlot_text;

typedef enum {
  BLINDLOT_LOCK,    // Wait until no other user of the storage, in any process, holds its lock.
  BLINDLOT_UNLOCK,  // Release the lock. This may come on another thread.
  BLINDLOT_LOAD,    // Give the record of that name, or no bytes if there is none.
  BLINDLOT_SAVE,    // Replace the record of that name with the input, atomically and durably.
  BLINDLOT_TOKEN,   // Give the user's JWT, or no bytes if the user is signed out.
  BLINDLOT_DONE,    // No other request will come, so the context can be freed.
} blindlot_request;

// The client calls this on its own threads, where it may block. It returns 0, or anything else for a failure.
// It sets *output to bytes from malloc, which the client frees. After a failure they are a message.
typedef int (*blindlot_callback)(void *context, blindlot_request request, blindlot_text *name, const void *input, size_t input_size,
                                 void **output, size_t *output_size);

// Opens a client, and blocks on its storage. It returns {"client": HANDLE, "development": BOOL}.
// The options are {"config": the bytes of device.json in base64, "folder": PATH, "account": BOOL}.
// Without a folder the callback keeps the state, and with "account" it supplies JWTs. If it does neither, it may be NULL.
char *blindlot_open(blindlot_text *options, blindlot_callback callback, void *context);

// Gets ready for a question. With a draft, which is a question as for blindlot_send, it also uploads that one's photo.
// The draft may be NULL. It returns {}.
char *blindlot_prepare(blindlot_handle client, blindlot_text *draft);

// Drops idle connections and transport tickets. Call it when the network changes, and when the app wakes.
void blindlot_network_changed(blindlot_handle client);

// Blocks on the storage, and returns {"tokens", "dailyQuota", "questionsLeft", "redraws", "steeringSuspected", "evidence"}.
char *blindlot_status(blindlot_handle client);

// Blocks until any refill that is due has ended, and closes connections. Later calls fail with "canceled".
char *blindlot_close(blindlot_handle client);

// Starts a call, for one blindlot_send or blindlot_refill. It ends after that time, or with 0 after the client's own limits.
blindlot_handle blindlot_new_call(blindlot_handle client, int64_t timeout_ms);

// Asks, blocks until the answer begins, and returns {"verification": {...}}. The question has one of these keys:
//   "text"        a question that stands alone
//   "messages"    a chat: [{"role", "text", "photos": [BASE64], "toolCalls": [{"id", "name", "arguments"}], "toolCallID"}],
//                 with any of "model", "maxTokens" and "tools": [{"name", "description", "parameters"}]
//   "completion"  an OpenAI chat completion request, as a string. The call then blocks to the end, and adds the response as "text"
// Its key "chat" names its chat, and "answer" its answer, which then outlives the call and the app. An unknown key is rejected.
// The verification, or the error, has "timing": the call's stages and its node's release, as in the header Server-Timing.
char *blindlot_send(blindlot_handle call, blindlot_text *question);

// Blocks for more of the answer, and returns {"text": "..."}. Only one thread may read a call at a time.
// The answer is whole only once this returns {"toolCalls": [...]}, with no text. That list is usually empty.
char *blindlot_read(blindlot_handle call);

// Fetches tokens unless the wallet holds a whole batch. It blocks, and returns {}.
char *blindlot_refill(blindlot_handle call);

// Ends a call, and frees its node. A function that is blocked on the call fails with "canceled".
void blindlot_cancel(blindlot_handle call);

// Frees a handle. It cancels a call, but does not close a client.
void blindlot_release(blindlot_handle handle);

// Returns {"advice": what a patient can do about an error's code, in English, "refusal": BOOL}.
char *blindlot_explain(blindlot_text *code);

#endif
