package main

import (
	"errors"
	"image/color"
	"math"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

const (
	plotFileName = "peers.svg"
	// maxPlottedMilliseconds is the top of the plot. Slower and failed steps are drawn there.
	maxPlottedMilliseconds = 1000
)

// writePlot draws p99 against the offered rate on logarithmic axes. The path's extension selects
// the format.
func writePlot(path string, rows []row) error {
	if len(rows) == 0 {
		return errors.New("there are no results to plot")
	}
	figure := plot.New()
	figure.Title.Text = "trade: p99 latency against offered rate"
	figure.X.Label.Text, figure.Y.Label.Text = "offered transactions per second", "p99 in ms (1000 or more at the top)"
	for _, axis := range []*plot.Axis{&figure.X, &figure.Y} {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.TickerFunc(getTicks)
	}
	figure.Add(plotter.NewGrid())
	var series []any
	for _, group := range groupBySystem(rows) {
		var points plotter.XYs
		for _, r := range group {
			points = append(points, plotter.XY{X: r.offered, Y: min(r.p99, maxPlottedMilliseconds)})
		}
		series = append(series, group[0].system, points)
	}
	if err := plotutil.AddLinePoints(figure, series...); err != nil {
		return err
	}
	limit := plotter.NewFunction(func(float64) float64 { return loadgen.ToMilliseconds(loadgen.LatencyLimit) })
	limit.Color = color.Gray{Y: 64}
	figure.Add(limit)
	figure.Legend.Add("50 ms limit", limit)
	figure.Legend.Top, figure.Legend.Left = true, true
	figure.X.Min, figure.X.Max = figure.X.Min/1.1, figure.X.Max*1.1
	figure.Y.Min, figure.Y.Max = min(figure.Y.Min, 1), maxPlottedMilliseconds
	return figure.Save(8*vg.Inch, 4.5*vg.Inch, path)
}

// getTicks returns 1, 2 and 5 times each power of ten.
func getTicks(low, high float64) (ticks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(low))); power <= high; power *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if value := power * factor; low <= value && value <= high {
				ticks = append(ticks, plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', -1, 32)})
			}
		}
	}
	return ticks
}
