package blindlot

import (
	"context"
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/openai"
)

// WithModel returns a context whose questions, preparations and [Client.Refill] are for the model of that name.
// A request that names a model itself outranks it. With neither, a question is for the first pool's first model.
//
// A fleet with one pool answers to any name. One with several fails any that they do not list with [UnknownModel].
func WithModel(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, modelKey{}, name)
}

func modelName(ctx context.Context) string { return nameIn(ctx, modelKey{}) }

// Models returns the names of the models that the app team has approved. A fleet that names none has one, called "blindlot".
func (c *Client) Models(ctx context.Context) ([]string, error) {
	names, _, err := c.client.Models(ctx)
	if names == nil && err == nil {
		names = []string{openai.Model}
	}
	return names, err
}

func (c *Client) listModels(req *http.Request) (*http.Response, error) {
	names, err := c.Models(req.Context())
	if err != nil {
		return nil, err
	}
	return jsonResponse(req, http.StatusOK, openai.ModelList(names)), nil
}

func (c *Client) getModel(req *http.Request) (*http.Response, error) {
	names, anyName, err := c.client.Models(req.Context())
	wanted := openai.WantedModel(req)
	if err == nil && !anyName && !slices.Contains(names, wanted) {
		err = call.UnknownModelError(names)
	}
	if err != nil {
		return refusalFor(req, err)
	}
	return jsonResponse(req, http.StatusOK, openai.OneModel(wanted)), nil
}
