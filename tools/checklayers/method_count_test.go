package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxMethodCount is the size past which a type should be split into ones that own their state.
const maxMethodCount = 60

func TestNoTypeOfNodeOrNetworkHasTooManyMethods(t *testing.T) {
	countsByType := map[string]int{}
	countMethods := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
				countsByType[filepath.Dir(path)+"."+strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")]++
			}
		}
		return nil
	}
	for _, directory := range []string{"store", "multiraft", "coordinator", "network", "gateway"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("..", "..", "internal", directory), countMethods))
	}
	require.NotEmpty(t, countsByType)
	for name, count := range countsByType {
		assert.LessOrEqual(t, count, maxMethodCount, "methods of %s", name)
	}
}
