package overlay

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// VariantVariable is the environment variable that selects a variant of the simulator by its name.
const VariantVariable = "SIMULATED_VARIANT"

// variantSource is added to each package that has a variant.
const variantSource = `package %s

import "os"

var simulatedVariant = os.Getenv("` + VariantVariable + `")
`

// AddVariants adds patches that take effect only while VariantVariable has their name, so that one build serves all.
// Each may change only the body of one function, which then begins with a branch to a patched copy of its body.
func (o *Overlay) AddVariants(patches map[string]Patch) error {
	// branches has the code to insert, by path and offset.
	branches := make(map[string]map[int]string)
	for _, name := range slices.Sorted(maps.Keys(patches)) {
		patch := patches[name]
		path, content, err := o.findPatchedFile(o.moduleRoot, patch)
		if err != nil {
			return fmt.Errorf("variant %s: %w", name, err)
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, content, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		start := file.FileStart + token.Pos(strings.Index(content, patch.Original))
		function := findFunction(file, start, start+token.Pos(len(patch.Original)))
		if function == nil {
			return fmt.Errorf("variant %s: %q is not inside a function of %s", name, patch.Original, path)
		}
		// The function literal has the results, if any, and the patched body.
		patched := strings.Replace(content[:function.End()-file.FileStart], patch.Original, patch.Replacement, 1)
		call := "func()" + patched[function.Type.Params.End()-file.FileStart:] + "()"
		if function.Type.Results == nil {
			call += "; return"
		} else {
			call = "return " + call
		}
		if branches[path] == nil {
			branches[path] = make(map[int]string)
		}
		branches[path][int(function.Body.Lbrace+1-file.FileStart)] += fmt.Sprintf("if simulatedVariant == %q { %s };", name, call)
		o.files[filepath.Join(filepath.Dir(path), "simulatedvariant.go")] = fmt.Sprintf(variantSource, file.Name.Name)
	}
	for path, insertions := range branches {
		content, err := o.readFile(path)
		if err != nil {
			return err
		}
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(insertions))) {
			content = content[:offset] + insertions[offset] + content[offset:]
		}
		o.files[path] = content
	}
	return nil
}

// findFunction returns the function that contains the range from start to end, or nil.
func findFunction(file *ast.File, start, end token.Pos) *ast.FuncDecl {
	for _, declaration := range file.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Body != nil &&
			function.Pos() <= start && end < function.End() {
			return function
		}
	}
	return nil
}
