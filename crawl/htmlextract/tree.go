package htmlextract

import (
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/crawl"
)

// maxTreeNodeCount bounds the nodes of all trees that the process has at once to about 150 MiB.
const maxTreeNodeCount = 1 << 20

var treeNodesInUse = semaphore.NewWeighted(maxTreeNodeCount)

// scanTree is scanTokens for a page in which only the HTML Standard's tree construction tells where
// an svg or math element ends, and so whether a later script or style contains markup.
func (e *extractor) scanTree(document []byte) error {
	const cause = "page has HTML tags inside svg or math, and "
	nodeCount := estimateNodeCount(document)
	if nodeCount > maxTreeNodeCount {
		return crawl.NewRejection(crawl.ReasonRecordTooLarge, cause+"its tree may exceed %d nodes", maxTreeNodeCount)
	}
	_ = treeNodesInUse.Acquire(context.Background(), int64(nodeCount)) // It fails only with its context.
	defer treeNodesInUse.Release(int64(nodeCount))
	if err := e.visitMarkup(document, false); err != nil {
		return crawl.NewRejection(crawl.ReasonRecordTooLarge, cause+"is not parsed: %w", err)
	}
	e.closeLink()
	return nil
}

var (
	templatePattern = regexp.MustCompile(`(?i)<template[\s/>]`)
	errIgnoredRest  = errors.New("the parser ignores all that follows an HTML template inside them")
)

// checkTemplates fails where the library would silently omit the rest of markup. It then also omits an
// appended marker, which otherwise becomes a comment or part of a text.
func checkTemplates(markup []byte, option html.ParseOption) error {
	if !templatePattern.Match(markup) {
		return nil
	}
	const marker = "cutwater-end-marker"
	// The first characters end any unfinished tag.
	suffix := strings.NewReader(`'"'"><!--` + marker + `-->`)
	root, err := html.ParseWithOptions(io.MultiReader(bytes.NewReader(markup), suffix), option)
	if err != nil {
		return err
	}
	for node := range root.Descendants() {
		if strings.Contains(node.Data, marker) {
			return nil
		}
	}
	return errIgnoredRest
}

// visitMarkup parses a document or the content of a noscript element, and calls visitNode.
func (e *extractor) visitMarkup(markup []byte, isHidden bool) error {
	// With scripting, that content is text, so nothing in it affects the rest of the page.
	option := html.ParseOptionEnableScripting(e.noscriptDepth == 0)
	if err := checkTemplates(markup, option); err != nil {
		return err
	}
	root, err := html.ParseWithOptions(bytes.NewReader(markup), option)
	if err != nil {
		return err
	}
	return e.visitNode(root, isHidden)
}

// visitNode passes node and its descendants to the handlers of the tokens. isHidden is set inside a
// foreign element that is not rendered. The parser limits the depth of this recursion to 512.
func (e *extractor) visitNode(node *html.Node, isHidden bool) error {
	isForeign := node.Namespace != ""
	if node.Type == html.TextNode {
		return e.visitText(node, isHidden)
	}
	if node.Type == html.ElementNode {
		e.openElement(node)
	}
	for child := range node.ChildNodes() {
		if err := e.visitNode(child, isHidden || isForeign && isHiddenForeignElement(node.Data)); err != nil {
			return err
		}
	}
	if e.hiddenElement = 0; node.Type == html.ElementNode {
		e.closeNode(node)
	}
	return nil
}

func (e *extractor) visitText(node *html.Node, isHidden bool) error {
	switch text := []byte(node.Data); {
	case node.Parent.DataAtom == atom.Noscript && node.Parent.Namespace == "" && e.noscriptDepth == 1:
		return e.visitMarkup(text, isHidden)
	case e.text.includesResources && isResourceText(e.hiddenElement):
		e.text.addResource(text)
	case e.hiddenElement == 0 && !isHidden:
		e.addText(text)
	}
	return nil
}

func (e *extractor) closeNode(node *html.Node) {
	if node.DataAtom == atom.Noscript && node.Namespace == "" {
		e.noscriptDepth--
		e.isInNoscript = e.noscriptDepth > 0
	} else if node.DataAtom == atom.A || node.Namespace == "" {
		e.closeElement(node.DataAtom, false)
	}
}

func (e *extractor) openElement(node *html.Node) {
	e.tokenizer.node = node
	if node.DataAtom == atom.A {
		e.openLink(node.Namespace == "svg")
	} else if node.Namespace == "" {
		e.handleHTMLElement(node.DataAtom, false)
	}
}

// readNodeAttributes is tokenizer.readAttributes for an element of a tree.
func readNodeAttributes(node *html.Node, names []string) (values [3][]byte, hasFirst bool) {
	for _, attribute := range slices.Backward(node.Attr) {
		name := attribute.Key
		if attribute.Namespace != "" {
			name = attribute.Namespace + ":" + name
		}
		if index := slices.Index(names, name); index >= 0 {
			values[index], hasFirst = []byte(attribute.Val), hasFirst || index == 0
		}
	}
	return values, hasFirst
}

// formattingNames are the elements that the parser copies into each later block until they are closed.
var formattingNames = strings.Fields("a b big code em font i nobr s small strike strong tt u")

// inlineNames are common elements whose tags neither change the tokenizer's state, nor keep the end tag
// of an enclosing formatting element from closing it.
var inlineNames = append(strings.Fields("span br wbr img sub sup abbr kbd var time svg g path use"), formattingNames...)

// estimateNodeCount bounds the size of the tree of document, within a small factor. The size of the
// document does not, since each tag can make the parser copy all unclosed formatting elements. Which
// bytes are markup is not known yet, so each "<" counts as a tag.
func estimateNodeCount(document []byte) int {
	// The parser keeps three equal formatting elements, and one link.
	const maxEqualCount = 3
	countByTag := map[string]int{}
	tagCount, copiedCount, linkCount, innerCopyCount, scannedBytes := 0, 0, 0, 0, 0
	for rest, hasTag := document, true; hasTag; tagCount++ {
		_, rest, hasTag = bytes.Cut(rest, []byte("<"))
		index := slices.IndexFunc(formattingNames, func(name string) bool { return hasTagName(rest, name) })
		if index < 0 {
			continue
		}
		var tag tokenizer
		tag.readTag(rest, tokenStartTag)
		source := rest[:len(rest)-len(tag.unread)]
		// A node has the memory of three attributes.
		weight, content := 1+countAttributes(tag.attributes)/3, tokenizer{unread: tag.unread}
		innerTagCount, isClosed := skipInlineContent(&content, tag.element)
		if scannedBytes += len(rest) - len(content.unread); scannedBytes > 32*len(document)+1<<20 {
			return maxTreeNodeCount + 1 // The tags overlap, and reading them all would take quadratic time.
		}
		if isClosed {
			innerCopyCount += innerTagCount * weight // Only the tags inside it can copy it.
		} else if tag.element == atom.A {
			linkCount = max(linkCount, weight)
		} else if countByTag[string(source)]++; countByTag[string(source)] <= maxEqualCount {
			copiedCount += weight
		}
		if tagCount*copiedCount > maxTreeNodeCount {
			return maxTreeNodeCount + 1
		}
	}
	// Each tag adds an element and a text. Attributes take at most the memory of one node in six bytes.
	return tagCount*(2+copiedCount+linkCount) + innerCopyCount + len(document)/6
}

// skipInlineContent reads what follows a start tag of element. isClosed reports that its end tag
// follows innerTagCount tags of other inlineNames, and so certainly closes it.
func skipInlineContent(content *tokenizer, element atom.Atom) (innerTagCount int, isClosed bool) {
	for {
		switch token := content.readToken(); {
		case token == tokenText:
		case token == tokenEnd || token == tokenComment || !slices.Contains(inlineNames, string(content.name)):
			return 0, false
		case content.element == element:
			return innerTagCount, token == tokenEndTag
		default:
			innerTagCount++
		}
	}
}

func countAttributes(text []byte) (count int) {
	var current attribute
	for rest := skipSpaces(text); len(rest) > 0; count++ {
		rest = current.decodeFirst(rest)
	}
	return count
}
