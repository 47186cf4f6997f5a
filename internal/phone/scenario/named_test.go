package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// sendAs sends a request of the chat that has a name, unless that is empty.
func (p *phone) sendAs(name string, messages ...message) error {
	p.fillWallet()
	body, _ := json.Marshal(message{"messages": messages})
	return p.postChat(name, body)
}

func says(role, content string) message { return message{"role": role, "content": content} }

// breakOff is an engine that fails after its first words.
func breakOff(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
	return errors.Join(sayOK(ctx, q, write), problem.Unavailable)
}

func TestANameTiesEveryKindOfCallAndStaysOnTheDevice(t *testing.T) {
	const name = "thread-of-patient-4711"
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			if seen := fmt.Sprintf("%+v %s", q.Head, q.Body); strings.Contains(seen, name) {
				t.Errorf("a node saw the name in %s", seen)
			}
			return sayOK(ctx, q, write)
		}
		named := blindlot.WithChat(t.Context(), name)
		post := func(path, body string) error {
			req, _ := http.NewRequest(http.MethodPost, path, strings.NewReader(body))
			req.Header.Set(blindlot.ChatHeader, name)
			return drain(p.RoundTrip(req))
		}
		for _, call := range []func() error{
			func() error { return p.sendAs(name, says("system", "It is 10:00."), says("user", "I feel dizzy")) },
			func() error { return p.sendAs(name, says("system", "It is 10:01."), says("user", "A summary: dizzy")) },
			func() error { _, err := p.Ask(named, []byte("and sick")); return err },
			func() error { return post(chat.Path, `{"messages": [{"role": "user", "content": "by a header"}]}`) },
			func() error { return post(chat.EmbeddingsPath, `{"input": "a note"}`) },
		} {
			if err := call(); err != nil {
				t.Fatal(err)
			}
			p.settle()
			p.restart()
			time.Sleep(50 * time.Minute)
		}
		if p.freeDraws() != 1 || p.count(client.Paid) != 0 || bytes.Contains(p.state().Marshal(), []byte(name)) {
			t.Errorf("one chat made %d draws, or its name is stored", p.freeDraws())
		}
		for _, req := range p.requests {
			if strings.Contains(fmt.Sprint(req.URL, req.Header), name) {
				t.Errorf("a server saw the name in a request for %s", req.URL)
			}
		}
	})
}

func drain(resp *http.Response, err error) error {
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

func TestANamedButtonWorksHoweverOftenItFails(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		press := func(n int) error {
			defer p.settle()
			time.Sleep(time.Minute)
			return p.sendAs(fmt.Sprint(n), says("system", fmt.Sprint("results ", n)), says("user", "Explain them"))
		}
		f.Engine = breakOff
		for n := range 30 {
			press(n)
		}
		f.Engine = sayOK
		if err := press(30); err != nil || p.freeDraws() != 31 {
			t.Errorf("31 chats made %d draws, and the last got %v", p.freeDraws(), err)
		}
		p.wantRedraws(0)
	})
}

// An SDK may add a chat's name to a header that it sends by default. Going by the first would put all chats on one node.
func TestARequestWithTwoNamesIsRefused(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		request := func(names ...string) *http.Request {
			req := httptest.NewRequest(http.MethodPost, "http://localhost"+chat.Path, strings.NewReader(`{"messages": [{"role": "user", "content": "Hi"}]}`))
			req.Header = http.Header{blindlot.ChatHeader: names, "Authorization": {"Bearer key"}}
			return req
		}
		if err := drain(p.RoundTrip(request("default", "chat 1"))); blindlot.CodeOf(err) != blindlot.Rejected {
			t.Errorf("RoundTrip returned %v", err)
		}
		reply := httptest.NewRecorder()
		proxy.Handler(p.Client, proxy.Options{Key: "key"}).ServeHTTP(reply, request("", "chat 1"))
		if reply.Code != http.StatusBadRequest || p.freeDraws() > 0 {
			t.Errorf("the proxy said %d after %d draws: %s", reply.Code, p.freeDraws(), reply.Body)
		}
		if err := drain(p.RoundTrip(request("chat 1", "chat 1"))); err != nil {
			t.Errorf("one name, given twice: %v", err)
		}
	})
}

func TestAnAppThatRequiresNamesSendsNoChatRequestWithoutOne(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		cfg, err := blindlot.ParseConfig(append([]byte(`{"require_chat_names": true, `), f.Config()[1:]...))
		if err != nil {
			t.Fatal(err)
		}
		if p.Client, err = blindlot.New(cfg, p.opts); err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		post := func(path, body string) *httptest.ResponseRecorder {
			req, reply := httptest.NewRequest(http.MethodPost, "http://localhost"+path, strings.NewReader(body)), httptest.NewRecorder()
			req.Header = http.Header{blindlot.ChatHeader: {""}, "Authorization": {"Bearer key"}}
			proxy.Handler(p.Client, proxy.Options{Key: "key"}).ServeHTTP(reply, req)
			return reply
		}
		for path, body := range map[string]string{chat.Path: string(chatOf("", "Hi")), "/v1/responses": `{"input": "Hi"}`} {
			if reply := post(path, body); reply.Code != http.StatusBadRequest || !strings.Contains(reply.Body.String(), blindlot.ChatHeader) {
				t.Errorf("%s without a name got %d: %s", path, reply.Code, reply.Body)
			}
		}
		if err := p.sendAs("", says("user", "Hi")); blindlot.CodeOf(err) != blindlot.Rejected || len(p.requests)+len(p.state().Draws.Ties) > 0 {
			t.Errorf("got %v, after %d requests", err, len(p.requests))
		}
		if err := p.sendAs("a", says("user", "Hi")); err != nil {
			t.Errorf("a named chat: %v", err)
		}
		if reply := post(chat.EmbeddingsPath, `{"input": "a note"}`); reply.Code != http.StatusOK {
			t.Errorf("embeddings got %d: %s", reply.Code, reply.Body)
		}
		if _, err := p.ask("no chat"); err != nil {
			t.Errorf("Ask: %v", err)
		}
	})
}

// The client of 3c689641 stored these draws, on this simulated clock. A change in how names, senders or words are hashed would lose them.
func TestChatsAndRequestsThatAnEarlierReleaseStoredKeepTheirSeats(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		data, _ := os.ReadFile("testdata/draws-v7")
		stored, err := device.Parse(data)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		p.change(func(st *device.State) { st.Draws = stored.Draws })
		p.fillWallet()
		answered, retry, broken := p.chat(), p.chat(), p.chat()
		answered.name, broken.name = "answered", "broken"
		retry.options, retry.messages = message{"user": "ann"}, []message{says("system", "Be brief.")}
		got := []uint32{answered.mustSay("My knee").Seat, retry.mustSay("I have a rash").Seat, broken.mustSay("Hello?").Seat}
		if _, err := p.ask("Am I pregnant?"); err != nil {
			t.Fatal(err)
		}
		if got = append(got, p.seals[3].Seat); !slices.Equal(got, []uint32{159, 346, 346, 907}) || p.freeDraws() > 0 {
			t.Errorf("they went to the seats %v, with %d free draws", got, p.freeDraws())
		}
	})
}
