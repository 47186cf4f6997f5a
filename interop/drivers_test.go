package interop

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/traced"
)

// pipeDriver runs a program that reads each call as a line of JSON, and prints its outcome as another.
func pipeDriver(t *testing.T, cmd *exec.Cmd) device {
	in, out := must(cmd.StdinPipe()), json.NewDecoder(must(cmd.StdoutPipe()))
	check(t, cmd.Start())
	t.Cleanup(func() { check(t, errors.Join(in.Close(), cmd.Wait())) })
	return func(c call) (got outcome) {
		if err := errors.Join(json.NewEncoder(in).Encode(c), out.Decode(&got)); err != nil {
			return outcome{Code: "driver-failed", Message: err.Error()}
		}
		return got
	}
}

// goDriver is the Go client, which the others must match.
func goDriver(t *testing.T) device {
	clients := map[[2]string]*blindlot.Client{}
	return func(c call) (got outcome) {
		var err error
		key := [2]string{c.Config, c.State}
		if clients[key] == nil {
			clients[key], err = openClient(t, c.Config, c.State)
		}
		if err == nil {
			err = goCall(t.Context(), clients[key], c, &got)
		}
		if e, ok := errors.AsType[*openai.Error](err); ok {
			got.Code = blindlot.Code(e.Code)
		}
		if err != nil {
			got.Code, got.Message = cmp.Or(got.Code, blindlot.CodeOf(err)), err.Error()
		}
		return got
	}
}

func openClient(t testing.TB, config, state string) (*blindlot.Client, error) {
	cfg, err := blindlot.LoadConfig(config)
	if err != nil {
		return nil, err
	}
	storage, err := blindlot.DirStorage(state)
	if err != nil {
		return nil, err
	}
	client, err := blindlot.New(cfg, blindlot.Options{Storage: storage})
	if err == nil {
		t.Cleanup(func() { client.Close() })
	}
	return client, err
}

func goCall(ctx context.Context, client *blindlot.Client, c call, got *outcome) error {
	var trace blindlot.Trace
	defer func() { got.Timing = traced.ServerTiming(trace) }()
	ctx, abort := context.WithCancel(blindlot.WithTrace(blindlot.WithAnswer(blindlot.WithChat(ctx, c.Chat), c.Answer), &trace))
	defer abort()
	var resp *http.Response
	sdk := openai.NewClient(option.WithHTTPClient(&http.Client{Transport: client}), option.WithAPIKey("unused"), option.WithMaxRetries(0), option.WithResponseInto(&resp))
	message := openai.UserMessage(c.Text)
	if c.Image != "" {
		image := openai.ImageContentPart(openai.ChatCompletionContentPartImageImageURLParam{URL: c.Image})
		message = openai.UserMessage([]openai.ChatCompletionContentPartUnionParam{openai.TextContentPart(c.Text), image})
	}
	request := openai.ChatCompletionNewParams{Model: "any", Messages: []openai.ChatCompletionMessageParamUnion{message}}
	if c.Stream {
		stream := sdk.Chat.Completions.NewStreaming(ctx, request)
		defer stream.Close()
		for stream.Next() {
			for _, choice := range stream.Current().Choices {
				got.Text += choice.Delta.Content
			}
			if c.Then == "cancel" && got.Text != "" {
				return nil
			}
			if c.Then == "abort" && got.Text != "" {
				abort()
			}
		}
		if err := stream.Err(); err != nil {
			return err
		}
	} else {
		completion, err := sdk.Chat.Completions.New(ctx, request)
		if err != nil {
			return err
		}
		got.Text = completion.Choices[0].Message.Content
	}
	details, _ := blindlot.DetailsOf(resp)
	got.Whole, got.Seat, got.Receipt = true, details.Seat, details.Receipt
	return nil
}
