package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// browser is a Chromium tab that reaches a gateway through a proxy, which adds a
// path prefix. Its test fails on a script error or a violation of the content
// security policy.
type browser struct {
	t       *testing.T
	ctx     context.Context
	baseURL string
	// intercept, if set, handles the requests to /v1/ in place of forward.
	intercept atomic.Pointer[http.HandlerFunc]
	forward   http.Handler
}

func skipWithoutChromium(t *testing.T) {
	if os.Getenv("CUTWATER_CHROMIUM") == "" {
		t.Skip("CUTWATER_CHROMIUM does not name a Chromium binary; make check-console sets it")
	}
}

func startBrowser(t *testing.T, gateway *testGateway) *browser {
	t.Helper()
	target, err := url.Parse(gateway.endpoint)
	require.NoError(t, err)
	b := &browser{t: t, forward: &httputil.ReverseProxy{
		Transport:    gateway.httpClient.Transport,
		Rewrite:      func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}}
	proxy := httptest.NewServer(http.StripPrefix("/prefix", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := b.intercept.Load(); intercept != nil && strings.HasPrefix(request.URL.Path, "/v1/") {
			(*intercept)(writer, request)
		} else {
			b.forward.ServeHTTP(writer, request)
		}
	})))
	t.Cleanup(proxy.Close)
	b.baseURL = proxy.URL + "/prefix/"

	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(os.Getenv("CUTWATER_CHROMIUM")), chromedp.StartTimeout(conditionTimeout), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		// No name resolves, so the browser reaches nothing but the proxy.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true))...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator)
	b.ctx = ctx
	messages, drained := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(drained)
		for message, err := range messages {
			if err != nil {
				return
			}
			// The log has every response with an error status.
			assert.Equal(t, "network", message.Source, "browser console: %s", message)
		}
	}()
	t.Cleanup(func() {
		cancel()
		<-drained
	})
	b.setDisplay(1280, "light")
	return b
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, conditionTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

func (b *browser) setDisplay(width int64, colorScheme string) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: colorScheme}},
	})
	require.NoError(b.t, err)
	b.runSteps(chromedp.EmulateViewport(width, 800))
}

// openRoute loads the console anew, as for a shared link.
func (b *browser) openRoute(fragment string) {
	b.t.Helper()
	b.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(b.baseURL+fragment))
}

// evaluateScript returns the value of an expression, once it is not a pending promise.
func evaluateScript[Value any](b *browser, expression string) Value {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[Value](expression, chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, expression)
	return value
}

func quoteScriptString(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

func (b *browser) listTexts(selector string) []string {
	b.t.Helper()
	return evaluateScript[[]string](b, fmt.Sprintf("[...document.querySelectorAll(%s)].map((element) => element.textContent)", quoteScriptString(selector)))
}

// waitForText waits until the texts of the elements that selector matches, joined
// by "|", match pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(attempt *assert.CollectT) {
		assert.Regexp(attempt, pattern, strings.Join(b.listTexts(selector), "|"), selector)
	}, conditionTimeout, 20*time.Millisecond)
}

// activateControl focuses the first link or button whose text starts with label,
// and presses Enter.
func (b *browser) activateControl(label string) {
	b.t.Helper()
	waitUntil(b.t, func() bool {
		return evaluateScript[bool](b, fmt.Sprintf(`{
			const control = [...document.querySelectorAll("main:not([aria-busy=true]) :is(a, button)")].find((element) => element.textContent.startsWith(%s));
			control?.focus();
			document.activeElement === control;
		}`, quoteScriptString(label)))
	})
	b.typeKeys("\r")
}

// typeKeys differs from chromedp.KeyEvent in that the text belongs to the keydown
// event, so that preventDefault suppresses it as on a real keyboard.
func (b *browser) typeKeys(keys string) {
	b.t.Helper()
	for _, character := range keys {
		key := kb.Keys[character]
		for _, eventType := range []input.DispatchKeyEventType{input.DispatchKeyEventTypeKeyDown, input.DispatchKeyEventTypeKeyUp} {
			_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent,
				input.DispatchKeyEventParams{Type: eventType, Key: key.Key, Code: key.Code, Text: key.Text, WindowsVirtualKeyCode: key.Windows})
			require.NoError(b.t, err)
		}
	}
}

// checkLayout fails if the page scrolls sideways. It saves a screenshot if
// CUTWATER_SCREENSHOT_DIR is set.
func (b *browser) checkLayout(screenshotName string) {
	b.t.Helper()
	if directory := os.Getenv("CUTWATER_SCREENSHOT_DIR"); directory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(directory, screenshotName+".png"), image, 0o644))
	}
	require.LessOrEqual(b.t, evaluateScript[int](b, "document.documentElement.scrollWidth - innerWidth"), 0, screenshotName)
}
