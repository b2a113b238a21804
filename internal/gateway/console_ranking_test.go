package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestConsoleShowsRankingViewsBlocksAndEvents(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	gateway.indexLines(
		formatLine("http://a.com/1", 1, `"content_hash":"h","links":[{"url":"`+targetURL+`","anchor":"<b>Target</b>"},"http://spam.com/"]`),
		formatLine("http://a.com/2", 1, `"content_hash":"h","links":[{"url":"`+targetURL+`","anchor":"<b>Target</b>","rel":["ugc"]}]`),
		formatLine("http://b.org/", 1, `"links":[{"url":"`+targetURL+`","anchor":"Other"},"http://a.com/gone"]`),
		formatLine("http://c.net/", 1, `"links":["http://spam.com/1","http://spam.com/2"]`),
		formatLine("http://a.com/gone", 1, `"deleted":true`))
	_, err := gateway.AddBlock(t.Context(), api.Block{Kind: "domain", Pattern: "spam.com"})
	require.NoError(t, err)
	gateway.indexLines(formatLine("http://target.com/about", 1, linkToTarget))

	browser := startBrowser(t, gateway)
	browser.openRoute("#/search?q=" + targetURL)
	browser.waitForText("dt, dd", `\|Inlinks\|4\|External inlinks\|3, of which 2 followed\|Referring domains\|2$`)
	browser.activateControl("Anchors")
	browser.waitForText("td", `^<b>Target</b>\|2\|Other\|1$`)
	browser.checkLayout("search-anchors")
	browser.activateControl("Referrers")
	browser.waitForText("td", `^a.com\|2\|1\|b.org\|1\|1$`)

	browser.openRoute("#/search?q=http://www.spam.com/1")
	browser.waitForText(".alert, dd .badge", `^This URL is blockedThe block of domain spam.com .*\|blocked$`)
	browser.checkLayout("search-blocked")
	browser.openRoute("#/search?tab=outlinks&q=http://c.net/")
	browser.waitForText(".alert, .empty p", `^2 outlinks hiddenThe block of domain spam.com .*\|Blocks hide all links`)

	browser.typeKeys("6")
	browser.waitForText("td", `^http://target.com/\|<b>Target</b>\|2\|3\|2\|http://a.com/gone\|\|1\|1\|1$`)
	browser.checkLayout("top-urls")
	browser.activateControl("Broken links")
	browser.waitForText("td a", `^http://a.com/gone$`)
	browser.activateControl("Domains")
	browser.waitForText("td", `^target.com\|2\|3\|1\|a.com\|`)
	browser.activateControl("Clusters")
	browser.waitForText("td", `^http://a.com/1\|h\|2$`)

	browser.typeKeys("5")
	browser.waitForText("td", `\|block\|/v1/block domain=spam.com from `)
	browser.waitForText(".legend strong", `^[\d.]+ m?s$`)
	browser.checkLayout("events")
	browser.activateControl("node state")
	browser.waitForText("td .badge", `^node_state(\|node_state)+$`)
	browser.setDisplay(390, "dark")
	browser.checkLayout("events-narrow")
}
