package blindlot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/openai"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// RoundTrip implements [http.RoundTripper] for an SDK of OpenAI's API, whatever its base URL.
// It serves chat completions, the Responses API with no stored state, embeddings, and the list of models.
//
// Only what shapes the answer is sent: no header, no field that identifies the user, and no photo's metadata.
// A remote image URL is refused. The Body of a chat's or an embedding's answer is a [*Stream]. See also [DetailsOf].
func (c *Client) RoundTrip(req *http.Request) (*http.Response, error) {
	body, err := openai.ReadBody(req, MaxQuestion)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, client.ErrTooLarge
	}
	if err != nil {
		return nil, &Error{Code: Rejected, Err: err}
	}
	name, chatErr := nameOf(req, chatKey{}, ChatHeader)
	answer, err := nameOf(req, answerKey{}, AnswerHeader)
	if err = cmp.Or(chatErr, err); err != nil {
		return nil, &Error{Code: Rejected, Err: err}
	}
	q := client.Question{Body: body, Chat: true, ChatName: name, AnswerName: answer, Headers: callerOf(req), Model: modelName(req.Context()), MaxAttempts: c.maxAttempts}
	var translation *openai.Response
	switch openai.RouteOf(req) {
	case openai.Chat:
	case openai.Responses:
		q.UntilEOF = true
		if translation, q.Body, err = openai.NewResponse(body, &c.items, q.Headers); err == nil {
			q.Fields = translation.Caller
		}
	case openai.Embeddings:
		q.Chat, q.Path = false, chat.EmbeddingsPath
		err = scrubEmbeddings(&q)
	case openai.ListModels:
		return c.listModels(req)
	case openai.GetModel:
		return c.getModel(req)
	default:
		if clean, ok := req.Context().Value(client.CleanerKey{}).(func(*client.Question)); ok {
			clean(&q)
			break
		}
		err = errors.New("only these can be sent: " + openai.Routes)
	}
	if err != nil {
		return nil, &Error{Code: Rejected, Err: err}
	}
	s, err := c.client.Stream(req.Context(), q)
	if err != nil {
		return refusalFor(req, err)
	}
	resp := response(req.WithContext(context.WithValue(req.Context(), detailsKey{}, s.Details)), s.Status, s.ContentType, s)
	if translation != nil && s.Status == http.StatusOK {
		resp.Body = translated{translation.Translate(s), s}
	}
	return resp, nil
}

func scrubEmbeddings(q *client.Question) error {
	request, err := chat.ParseEmbeddings(q.Body)
	if err == nil {
		q.Fields, q.Body, q.Model = chat.CallerIn(q.Body), request.Encode(), cmp.Or(string(request.Model), q.Model)
	}
	return err
}

// refusalFor returns a failed question's error. OpenAI's SDK retries after any error of its transport, and after a node's last word
// that would be a new draw, and perhaps a second crashed model server. So it gets a status that it does not retry.
func refusalFor(req *http.Request, err error) (*http.Response, error) {
	sealed, ok := errors.AsType[*problem.Error](err)
	code, fromSDK := CodeOf(err), req.Header.Get("X-Stainless-Retry-Count") != ""
	if code == UnknownModel && fromSDK {
		return jsonResponse(req, http.StatusNotFound, openai.ErrorBody(string(code), err.Error())), nil
	}
	if ok && (code == Rejected || code == Truncated || code == EmptyAnswer || code == ModelFailed) && fromSDK {
		return jsonResponse(req, sealed.Code.Status(), openai.ErrorBody(string(code), err.Error())), nil
	}
	return nil, err
}

func jsonResponse(req *http.Request, status int, body []byte) *http.Response {
	return response(req, status, chat.JSONType, io.NopCloser(bytes.NewReader(body)))
}

func response(req *http.Request, status int, contentType string, body io.ReadCloser) *http.Response {
	return &http.Response{
		Status:        strconv.Itoa(status) + " " + http.StatusText(status),
		StatusCode:    status,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        http.Header{"Content-Type": {contentType}}, // a node may set no cookie or redirect
		Body:          body,
		ContentLength: -1,
		Request:       req,
	}
}

// translated is an answer in the form of the Responses API.
type translated struct {
	io.Reader
	io.Closer
}

type detailsKey struct{}

// DetailsOf returns the seat, the measurement and the receipt of a response from [Client.RoundTrip], which OpenAI's SDK
// gives through option.WithResponseInto. It reports false for one that holds no node's answer, such as the list of models.
func DetailsOf(resp *http.Response) (Details, bool) {
	if resp.Request == nil {
		return Details{}, false
	}
	details, ok := resp.Request.Context().Value(detailsKey{}).(Details)
	return details, ok
}
