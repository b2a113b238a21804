package main

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

//go:embed commands_introduction.txt
var commandsIntroduction string

// flagGroup is a set of flags that many commands share, and that the page describes once.
type flagGroup struct {
	title string
	// commandName names a command that has all flags of the group.
	commandName string
	flagNames   []string
}

var flagGroups = []flagGroup{
	{"Client flags", "count", []string{"endpoint", "ca-file", "token-file", "json", "connect-timeout", "retry-timeout"}},
	{"Snapshot flags", "count", []string{"fresh", "min-snapshot", "snapshot", "index-id"}},
	{"Node flags", "worker", []string{"coordinators", "name", "tls-dir", "insecure", "memory", "log-level", "log-json", "monitor-listen", "debug", "exit-on-stdin-close"}},
}

// commandPage accumulates the page.
type commandPage struct {
	strings.Builder
	// groupItems has the list items of each of flagGroups.
	groupItems [][]string
	// anchorsByItem has the section that describes each flag, for later commands to link to.
	anchorsByItem map[string]string
}

func formatCommandPage(root *cobra.Command) string {
	page := commandPage{anchorsByItem: map[string]string{}}
	page.WriteString(commandsIntroduction)
	for _, group := range flagGroups {
		command, _, _ := root.Find([]string{group.commandName})
		var items []string
		for _, name := range group.flagNames {
			item := formatFlagItem(command.Flags().Lookup(name))
			items = append(items, item)
			page.anchorsByItem[item] = formatAnchor(group.title)
		}
		page.groupItems = append(page.groupItems, items)
		fmt.Fprintf(&page, "\n## %s\n\n%s", group.title, strings.Join(items, ""))
	}
	for _, command := range root.Commands() {
		if command.Hidden {
			continue
		}
		page.writeCommand(command)
	}
	return page.String()
}

// writeCommand adds the sections of command and of its subcommands.
func (p *commandPage) writeCommand(command *cobra.Command) {
	programPrefix := command.Root().Name() + " "
	title := strings.TrimPrefix(command.CommandPath(), programPrefix)
	fmt.Fprintf(p, "\n## %s\n\n", title)
	if synopsis := strings.TrimSuffix(strings.TrimPrefix(command.UseLine(), programPrefix), " [flags]"); synopsis != title {
		fmt.Fprintf(p, "`%s`: ", synopsis)
	}
	p.WriteString(command.Short + ".")
	items, links := p.divideFlags(command, formatAnchor(title))
	if len(links) > 0 {
		fmt.Fprintf(p, " Takes %s.", strings.Join(links, ", "))
	}
	p.WriteString("\n")
	if len(items) > 0 {
		p.WriteString("\n" + strings.Join(items, ""))
	}
	for _, subcommand := range command.Commands() {
		p.writeCommand(subcommand)
	}
}

// divideFlags returns a list item for each flag that the page has not described yet, and
// links to the descriptions of the others. anchor is that of command's section.
func (p *commandPage) divideFlags(command *cobra.Command, anchor string) (items, links []string) {
	namesByItem := map[string]string{}
	var allItems []string
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden {
			item := formatFlagItem(flag)
			allItems, namesByItem[item] = append(allItems, item), flag.Name
		}
	})
	for index, groupItems := range p.groupItems {
		if !slices.ContainsFunc(groupItems, func(item string) bool { return namesByItem[item] == "" }) {
			title := flagGroups[index].title
			links = append(links, fmt.Sprintf("[%s](#%s)", strings.ToLower(title), formatAnchor(title)))
			allItems = slices.DeleteFunc(allItems, func(item string) bool { return slices.Contains(groupItems, item) })
		}
	}
	for _, item := range allItems {
		if earlierAnchor, isDescribed := p.anchorsByItem[item]; isDescribed {
			links = append(links, fmt.Sprintf("[`--%s`](#%s)", namesByItem[item], earlierAnchor))
		} else {
			items, p.anchorsByItem[item] = append(items, item), anchor
		}
	}
	return items, links
}

// formatFlagItem returns the flag's line of --help, with its default, as a list item.
func formatFlagItem(flag *pflag.Flag) string {
	var flags pflag.FlagSet
	flags.AddFlag(flag)
	synopsis, usage, _ := strings.Cut(strings.TrimSpace(flags.FlagUsages()), "  ")
	return fmt.Sprintf("- `%s`: %s\n", synopsis, escapeMarkdown(strings.TrimSpace(usage)))
}

func formatAnchor(heading string) string {
	return strings.ToLower(strings.ReplaceAll(heading, " ", "-"))
}

var escapeMarkdown = strings.NewReplacer("*", `\*`, "<", `\<`, "$", `\$`).Replace
