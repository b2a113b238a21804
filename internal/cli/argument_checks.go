package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// This file rejects the arguments with which a command would succeed, but not as intended.

var (
	// selectorFlagNames has the flags of which a repetition looks like a list. For all others,
	// the last value overrides, which lets a user append to a fixed command line.
	selectorFlagNames = []string{"domain", "source-domain", "state", "url-prefix", "prefix", "column", "partition", "input-dir", "output-dir", "to", "from-backup", "snapshot", "min-snapshot", "index-id", "not-seen-since"}
	// nonzeroFlagNames has the flags for which an empty or zero value, as from an unset shell
	// variable, would select the default.
	nonzeroFlagNames = []string{
		"endpoint", "checkpoint", "run-id", "views", "interval", "gc-retention", "dead-store-timeout", "shutdown-timeout", "max-lag", "retain-changes",
		"token-file", "ca-file", "snapshot", "min-snapshot", "index-id", "to", "base", "files", "kind", "column", "prefix", "end", "not-seen-since",
		"name", "failure-domain", "declare-lost", "gateway-hosts", "coordinators", "data-dir",
	}

	// remotePathPattern matches "s3://", its cleaned form "s3:/", and "user@host:/". A scheme has at
	// least two characters, unlike a drive letter.
	remotePathPattern = regexp.MustCompile(`^([A-Za-z][\w+.@-]+:/+|[A-Za-z]://)`)
)

// addArgumentChecks makes each command of root validate its flags and paths before it runs.
func addArgumentChecks(root *cobra.Command) {
	root.PersistentPreRunE = checkArguments
	rejectRepeatedSelectors(root)
}

func rejectRepeatedSelectors(command *cobra.Command) {
	for _, name := range selectorFlagNames {
		if flag := command.Flags().Lookup(name); flag != nil {
			if _, isList := flag.Value.(pflag.SliceValue); !isList {
				flag.Value = &singleValue{Value: flag.Value}
			}
		}
	}
	for _, subcommand := range command.Commands() {
		rejectRepeatedSelectors(subcommand)
	}
}

// singleValue is a pflag.Value that rejects a second, different value.
type singleValue struct {
	pflag.Value
	firstText *string
}

func (v *singleValue) Set(text string) error {
	if v.firstText != nil && *v.firstText != text {
		return fmt.Errorf("the flag takes one value, and is already %q", *v.firstText)
	}
	v.firstText = &text
	return v.Value.Set(text)
}

// checkArguments recognizes a path by its name in the help text, so that a new flag or command
// needs no check of its own.
func checkArguments(command *cobra.Command, arguments []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flagErr := checkFlag(flag); flagErr != nil {
			err = errors.Join(err, fmt.Errorf("--%s: %w", flag.Name, flagErr))
		}
	})
	if name := command.Name(); (name == "domain" || name == "referrers") && len(arguments) == 1 {
		err = errors.Join(err, checkDomainName(arguments[0]))
	}
	if strings.Contains(command.Use, " FILE") {
		for _, path := range arguments {
			if pathErr := checkLocation(path); pathErr != nil {
				return fmt.Errorf("FILE %q: %w", path, pathErr)
			}
		}
	}
	return err
}

// checkFlag does not repeat the value, which may be a token that was given in place of its file.
func checkFlag(flag *pflag.Flag) error {
	valueName, _ := pflag.UnquoteUsage(flag)
	values, isPath := []string{flag.Value.String()}, strings.EqualFold(valueName, "file") || strings.EqualFold(valueName, "directory") || valueName == locationValueName
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		values = list.GetSlice()
	}
	if strings.Join(values, "") == "" && slices.Contains(nonzeroFlagNames, flag.Name) {
		return errors.New("the value is empty or zero; omit the flag to use its default")
	}
	if (flag.Name == "domain" || flag.Name == "source-domain") && flag.Value.Type() != "bool" {
		return checkDomainName(values[0])
	}
	for _, value := range values {
		if err := checkPathValue(value, valueName); isPath && err != nil {
			return err
		}
	}
	return nil
}

// checkDomainName rejects a quoted name or a list, which the gateway would take for an unknown host.
func checkDomainName(name string) error {
	_, err := domain.NormalizeName(name)
	return err
}

func checkPathValue(value, valueName string) error {
	switch {
	case strings.HasPrefix(value, "-"):
		return errors.New(`expected a path, not a flag or a standard stream; prefix a name that starts with "-" with "./"`)
	case value == "~" || strings.HasPrefix(value, "~/"):
		return errors.New(`the shell has not expanded "~"; use $HOME, or the prefix "./" for a directory of that name`)
	case valueName == locationValueName:
		return checkLocation(value)
	default:
		return checkLocalPath(value)
	}
}

func checkLocation(text string) error {
	if strings.EqualFold(remotePathPattern.FindString(text), "s3://") {
		return location.Validate(text)
	} else if err := checkLocalPath(text); err != nil {
		return fmt.Errorf("%w, or s3://BUCKET/PREFIX", err)
	}
	return nil
}

func checkLocalPath(path string) error {
	if prefix := remotePathPattern.FindString(path); prefix != "" {
		return fmt.Errorf(`%q locations are not supported; expected a local path, with the prefix "./" if it starts like that`, prefix)
	}
	return nil
}
