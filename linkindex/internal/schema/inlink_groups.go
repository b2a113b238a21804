package schema

import "github.com/cutwater/cutwater/client"

// inlinkGroups holds new links by target. Consecutive pages of a site share most of their targets,
// so the transaction then stores, sorts and counts each target once.
type inlinkGroups struct {
	indexByTarget map[string]int32
	targets       []groupedTarget
	links         []groupedLink
	sourceKeys    []string
	// values has those of all links, in order.
	values []byte
	texts  StringArena
}

// groupedTarget has a linked list of links, in the order of their addition.
type groupedTarget struct {
	key                            string
	firstLink, lastLink, linkCount int32
}

type groupedLink struct{ sourceIndex, valueStart, valueEnd, nextLink int32 }

// NewGroupingInlinkWriter returns a writer whose AddLink has no effect before FlushGroups, and keeps
// sourceKey. It must get no other change of links.
func NewGroupingInlinkWriter(transaction client.ReadWriter) InlinkWriter {
	return InlinkWriter{Transaction: transaction, groups: &inlinkGroups{indexByTarget: map[string]int32{}}}
}

func (g *inlinkGroups) addLink(sourceKey string, targetKey, value []byte) {
	linkIndex := int32(len(g.links))
	if targetIndex, exists := g.indexByTarget[string(targetKey)]; exists {
		target := &g.targets[targetIndex]
		g.links[target.lastLink].nextLink, target.lastLink, target.linkCount = linkIndex, linkIndex, target.linkCount+1
	} else {
		key := g.texts.CopyString(AliasString(targetKey))
		g.indexByTarget[key], g.targets = int32(len(g.targets)), append(g.targets, groupedTarget{key, linkIndex, linkIndex, 1})
	}
	if len(g.sourceKeys) == 0 || g.sourceKeys[len(g.sourceKeys)-1] != sourceKey {
		g.sourceKeys = append(g.sourceKeys, sourceKey)
	}
	g.links = append(g.links, groupedLink{sourceIndex: int32(len(g.sourceKeys) - 1), valueStart: int32(len(g.values)), valueEnd: int32(len(g.values) + len(value))})
	g.values = append(g.values, value...)
}

// FlushGroups writes the links of a result of NewGroupingInlinkWriter, which then writes each link at once.
func (w *InlinkWriter) FlushGroups() {
	g, counts := w.groups, make([]int64, 1)
	w.groups = nil
	for _, target := range g.targets {
		counts[0] = int64(target.linkCount)
		link, countDeltas := g.links[target.firstLink], counts
		for range target.linkCount {
			w.writeLink(g.sourceKeys[link.sourceIndex], TargetKey{OriginKey: target.key}, countDeltas, g.values[link.valueStart:link.valueEnd])
			link, countDeltas = g.links[link.nextLink], nil
		}
	}
}
