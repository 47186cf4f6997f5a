package model

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A server goes on from a prompt that it has read before, and that shows in an answer's counts and timing. With a shared cache,
// a phone could so read another's question a token at a time. The node therefore lets a turn reuse only what its own chat has left.

// A salt names one chat to the caches. The zero one is no chat's, and a request with it shares nothing.
type salt [32]byte

// saltOf hashes a chat's secret, so that neither the engine nor the server keeps what a phone would need to pass for that chat.
func saltOf(secret [32]byte) salt {
	if secret == [32]byte{} {
		return salt{}
	}
	return sha256.Sum256(append([]byte("blindlot prompt cache v1"), secret[:]...))
}

func randomSalt() (s salt) {
	rand.Read(s[:])
	return s
}

func (s salt) isChat() bool { return s != salt{} }

// A placement holds the fields that tell a server what it may reuse. llama.cpp heeds Reuse and Slot, and vLLM Salt.
type placement struct {
	Reuse bool   `json:"cache_prompt"`
	Salt  string `json:"cache_salt"`
	Slot  *int   `json:"id_slot,omitzero"`
}

func unshared() placement { return placement{Salt: rand.Text()} }

// placement is that of a request to vLLM.
func (s salt) placement() placement {
	if !s.isChat() {
		return unshared()
	}
	return placement{Salt: hex.EncodeToString(s[:])}
}

// completeNow is server.complete for a turn of the given chat.
func (e *Engine) completeNow(ctx context.Context, owner salt, r chat.Request, each func(*chat.Completion) error) error {
	switch {
	case e.slots != nil:
		return e.slots.complete(ctx, owner, r, each)
	case e.salted:
		return e.server.completeAt(ctx, owner.placement(), r, each)
	default:
		return e.guard.complete(ctx, &e.server, r, each)
	}
}

// namingMedia has each photo and recording encoded with a name that it gets only under this salt. vLLM would otherwise name it by its hash alone,
// and its encoder keeps results under that name for all requests.
func (at placement) namingMedia() json.Options {
	return json.WithMarshalers(json.MarshalToFunc(func(out *jsontext.Encoder, part chat.Part) error {
		type fields chat.Part
		named := struct {
			fields
			UUID string `json:"uuid,omitzero"`
		}{fields: fields(part)}
		name := func(data []byte) string {
			mac := hmac.New(sha256.New, []byte(at.Salt))
			mac.Write(data)
			return hex.EncodeToString(mac.Sum(nil))
		}
		switch part.Type {
		case chat.ImagePart:
			named.UUID = name(part.ImageURL.URL.Data)
		case chat.AudioPart:
			named.UUID = name(part.InputAudio.Data)
		}
		return json.MarshalEncode(out, named)
	}))
}

var errUnproven = errors.New("vLLM reports no reused tokens for a repeated prompt, so the node cannot check that it keeps chats apart: give it --no-enable-prefix-caching")

// startCache turns the cache on if the server can be seen to keep chats apart. Otherwise the node serves without one,
// unless the server may share prompts even then.
func (e *Engine) startCache(ctx context.Context, config *launch.Model, checked bool) error {
	var err error
	switch {
	case e.dialect.vLLM != nil:
		if slices.Contains(config.Args, "--no-enable-prefix-caching") && !slices.Contains(config.Args, "--enable-prefix-caching") {
			return nil
		}
		// Even a request with no chat is kept apart only by its salt, so this check is due with the cache off too.
		e.salted, err = true, errUnproven
		if e.tester.serves[textMedium] {
			err = e.checkCache(ctx)
		}
		e.salted = err == nil && !config.Cache.Off
		if !checked && !errors.Is(err, errCached) {
			return nil // a development fleet's stand-in
		}
	// A text to embed goes to a slot of llama.cpp's choice and stays there, where that slot's chat could test guesses against it.
	case e.dialect.llama != nil && !config.Cache.Off && !e.tester.serves[vectorMedium] && !embeds(config.Args):
		if e.slots, err = newSlotTable(ctx, &e.server, config, e.spare.slots); err != nil {
			return err
		}
		if err = e.checkCache(ctx); errors.Is(err, errCached) || errors.Is(err, errUnproven) {
			e.slots = nil // The tester has seen that the server reuses nothing when it is told not to.
			return nil
		}
		e.tester.server.slots = e.slots
		if err == nil {
			err = e.slots.readPublicPrefix(ctx)
		}
	}
	return err
}

// checkCache plays two chats with the same words. It returns errCached if one meets the other's, and errUnproven if no chat meets even its own.
func (e *Engine) checkCache(ctx context.Context) error {
	var err error
	ask := func(owner salt, words int, later ...chat.Message) (usage chat.Usage) {
		if err == nil {
			r := oneToken(chat.Message{Role: chat.User, Content: &chat.Content{Text: "This is a test of the cache." + strings.Repeat(" a", words)}})
			r.Model, r.Messages = e.name(""), append(r.Messages, later...)
			err = e.completeNow(ctx, owner, r, func(event *chat.Completion) error {
				if event.Usage != nil {
					usage = *event.Usage
				}
				return nil
			})
		}
		return usage
	}
	reused := func(owner salt, words int) int { return ask(owner, words).PromptDetails.CachedTokens }
	// vLLM keeps only whole blocks, which have from 16 tokens to thousands.
	for words := 32; words <= 8192 && err == nil; words *= 4 {
		first, second := randomSalt(), randomSalt()
		// The second chat has an entry of its own by the time that it repeats the first one's words.
		foreign := reused(first, words)
		short := ask(second, 0)
		// A recurrent model goes on only from all that it has read, so this is a later turn.
		own := ask(first, words, chat.Message{Role: chat.Assistant, Content: &chat.Content{Text: "a"}}, chat.Message{Role: chat.User, Content: &chat.Content{Text: "a"}})
		foreign += short.PromptDetails.CachedTokens + max(reused(second, words)-short.PromptTokens, 0) + reused(salt{}, words)
		switch {
		case foreign > 0:
			return errCached
		case err == nil && own.PromptDetails.CachedTokens > short.PromptTokens:
			return nil
		}
	}
	if err == nil || errors.Is(err, errContextExceeded) {
		return errUnproven
	}
	return err
}

// oneToken returns a request that has the server read some messages, and do no more than it must.
func oneToken(messages ...chat.Message) chat.Request {
	return chat.Request{Messages: messages, MaxTokens: new(1), Stream: true}
}
