// Package browser tests the status page in Chromium or Chrome, which must be on the PATH.
package browser

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var screenshots = flag.String("screenshots", "", "save pictures of the page in this directory")

// patience bounds every wait for something that must happen. It is no claim about speed.
const patience = 90 * time.Second

type tab struct {
	t   *testing.T
	ctx context.Context
}

// open shows a page in a new browser.
func open(t *testing.T, url string) tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	ctx, cancel := context.WithTimeout(context.Background(), 4*patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(url))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must.Do(chromedp.Do(b.ctx, steps...))
}

// value evaluates JavaScript, and returns the result as a string.
func (b tab) value(format string, args ...any) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(format, args...)+")"))
	must.Do(err)
	return value
}

// text is what a user sees of an element.
func (b tab) text(selector string) string {
	b.t.Helper()
	return b.value(`(e => e?.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, selector)
}

func (b tab) until(selector, what string, holds func(text string) bool) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); !holds(b.text(selector)); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s never showed %s. It shows: %s", selector, what, b.text(selector))
		}
	}
}

// shows waits until an element shows all the phrases.
func (b tab) shows(selector string, phrases ...string) {
	b.t.Helper()
	for _, phrase := range phrases {
		b.until(selector, phrase, func(text string) bool { return strings.Contains(text, phrase) })
	}
}

// rows waits until a table has so many.
func (b tab) rows(table string, n int) {
	b.t.Helper()
	b.until(table, fmt.Sprint(n, " rows"), func(string) bool { return b.value(`document.querySelector(%q).rows.length`, table) == fmt.Sprint(n) })
}

func (b tab) enter(input, text string) {
	b.t.Helper()
	b.value(`document.querySelector(%q).select()`, input)
	b.do(chromedp.SendKeys(chromedp.CSS(input), text))
}

func (b tab) lookUp(object, id string) {
	b.t.Helper()
	b.enter("[name=object]", object)
	b.enter("[name=id]", id)
	must.Get(chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS("#lookup button"))))
}

func (b tab) screenshot(name string) {
	b.t.Helper()
	if *screenshots != "" {
		must.Do(os.WriteFile(filepath.Join(*screenshots, name+".png"), must.Get(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}
