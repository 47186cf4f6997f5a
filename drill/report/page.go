package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"strings"
	"time"
)

//go:embed page.html
var pageSource string

// HTML returns the report as a page that needs no other file, and no script.
func (r *Report) HTML() ([]byte, error) {
	page, err := template.New("page").Parse(pageSource)
	if err != nil {
		return nil, err
	}
	var b bytes.Buffer
	err = page.Execute(&b, struct {
		*Report
		Plots []plot
	}{r, r.plots()})
	return b.Bytes(), err
}

// The plotting area, in the units of the SVG's view box.
const plotWidth, plotHeight = 960, 170

type plot struct {
	Title  string
	Lines  []line
	X, Y   []tick
	Events []band
}

type line struct{ Name, Path string }

type tick struct {
	At    float64
	Label string
}

type band struct {
	X, Width float64
	Number   int
	Row      int // staggers the labels of events that are close together
	What     string
}

// A series gives a value for each second of the run.
type series struct {
	name string
	at   func(i int) Value
}

func (r *Report) plots() []plot {
	s := r.summary
	cores := func(fabric bool) func(int) Value {
		return func(i int) Value {
			var cpu time.Duration
			for role, samples := range s.Usage {
				if (role != Generator) == fabric {
					cpu += samples[i+1].CPU - samples[i].CPU
				}
			}
			return Value(cpu.Seconds())
		}
	}
	return []plot{
		r.plot("Added wait, ms (an error is off the top)", true,
			series{"median", func(i int) Value { return s.Seconds[i].Waits.ms(0.5) }},
			series{"p99", func(i int) Value { return s.Seconds[i].Waits.ms(0.99) }},
			series{"p99 of chunks", func(i int) Value { return s.Seconds[i].Chunks.ms(0.99) }}),
		r.plot("Errors a second", false,
			series{"first attempts failed", func(i int) Value { return Value(s.Seconds[i].Retried) }},
			series{"questions failed", func(i int) Value { return Value(s.Seconds[i].Failed) }}),
		r.plot("Questions a second", false, series{"asked", func(i int) Value { return Value(s.Seconds[i].Asked) }}),
		r.plot("Cores in use", false, series{"servers and nodes", cores(true)}, series{"generator", cores(false)}),
	}
}

func (r *Report) plot(title string, logarithmic bool, all ...series) plot {
	seconds, top := len(r.summary.Seconds), 1.0
	for _, s := range all {
		for i := range seconds {
			if v := s.at(i); v.Measured() && v != infinite {
				top = max(top, float64(v))
			}
		}
	}
	p := plot{Title: title}
	x := func(t float64) float64 { return math.Round(10*plotWidth*min(max(t/float64(seconds), 0), 1)) / 10 }
	for t := 0.0; t <= float64(seconds); t += roundStep(float64(seconds) / 10) {
		p.X = append(p.X, tick{x(t), fmt.Sprint(t, " s")})
	}
	y := p.linearAxis
	if logarithmic {
		y = p.logAxis
	}
	height := y(top)
	for _, s := range all {
		var path strings.Builder
		pen := "M"
		for i := range seconds {
			if v := s.at(i); v.Measured() {
				fmt.Fprintf(&path, "%s%v %.1f", pen, x(float64(i)+0.5), height(float64(v)))
				pen = "L"
			} else {
				pen = "M"
			}
		}
		p.Lines = append(p.Lines, line{s.name, path.String()})
	}
	for i, e := range r.Events {
		b := band{X: x(e.AtS), Width: max(x(e.DoneS)-x(e.AtS), 1), Number: i + 1, What: e.What}
		if i > 0 && math.Abs(b.X-p.Events[i-1].X) < 16 {
			b.Row = p.Events[i-1].Row + 12
		}
		p.Events = append(p.Events, b)
	}
	return p
}

// linearAxis sets the ticks of an axis from zero to at least top, and returns the height of a value on it.
func (p *plot) linearAxis(top float64) func(float64) float64 {
	step := roundStep(top / 4)
	top = step * math.Ceil(top/step)
	height := func(v float64) float64 { return plotHeight * (1 - min(max(v/top, 0), 1)) }
	for v := 0.0; v <= top; v += step {
		p.Y = append(p.Y, tick{height(v), Value(v).String()})
	}
	return height
}

// logAxis is linearAxis in decades from 0.1.
func (p *plot) logAxis(top float64) func(float64) float64 {
	decades := math.Ceil(math.Log10(top)) + 1
	height := func(v float64) float64 { return plotHeight * (1 - min(max((math.Log10(v)+1)/decades, 0), 1)) }
	for d := range int(decades) + 1 {
		v := math.Pow10(d - 1)
		p.Y = append(p.Y, tick{height(v), Value(v).String()})
	}
	return height
}

// roundStep returns the least of 1, 2, 5, 10, 20... that is at least v.
func roundStep(v float64) float64 {
	for decade := 1.0; ; decade *= 10 {
		for _, m := range []float64{1, 2, 5} {
			if m*decade >= v {
				return m * decade
			}
		}
	}
}
