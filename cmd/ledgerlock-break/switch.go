package main

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// One build holds every rule that changes only the bodies of functions. Each such function gets a broken copy for each rule,
// and a first statement that calls the copy if switchVariable names that rule. Processes that a test starts inherit the variable.
const switchVariable = "LEDGERLOCK_BROKEN_RULE"

// switchFile is added to each package that has a broken copy.
const switchFile = "package %s\n\nimport \"os\"\n\nvar brokenRule = os.Getenv(\"" + switchVariable + "\")\n"

// id names a rule in the switched build. It does not depend on other rules, so Go's cache keeps the packages that are unchanged.
func (r rule) id() string {
	sum := sha256.Sum256(fmt.Append(nil, r.name, r.edits))
	return fmt.Sprintf("%x", sum[:4])
}

// source is a Go file, parsed without its comments.
type source struct {
	text string
	file *ast.File
}

func parse(text string) (source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	return source{text, file}, err
}

func (s source) offset(pos token.Pos) int { return int(pos - s.file.FileStart) }

func (s source) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }

// A brokenCopy is one function as one rule leaves it.
type brokenCopy struct {
	rule string // This is the rule's id.
	file string
	decl int    // The function is this one among the file's declarations.
	text string // It has a name of its own.
}

// copies returns the functions that a rule changes. It returns none if the rule needs a build of its own.
func copies(root, id string, brokenFiles map[string]string) (all []brokenCopy, err error) {
	for name, text := range brokenFiles {
		sound, err := read(root, name)
		if err != nil {
			return nil, err
		}
		before, soundErr := parse(sound)
		after, brokenErr := parse(text)
		if soundErr != nil || brokenErr != nil || len(before.file.Decls) != len(after.file.Decls) {
			return nil, nil //nolint:nilerr // It is no Go file, or the compiler will say what is wrong.
		}
		for i, old := range before.file.Decls {
			changed := after.file.Decls[i]
			if before.between(old.Pos(), old.End()) == after.between(changed.Pos(), changed.End()) {
				continue
			}
			was, wasFunc := old.(*ast.FuncDecl)
			is, isFunc := changed.(*ast.FuncDecl)
			if !wasFunc || !isFunc || before.between(was.Pos(), was.Type.End()) != after.between(is.Pos(), is.Type.End()) || recovers(is) {
				return nil, nil
			}
			// The compiler's errors name the rule, because of the line directive.
			line := 1 + strings.Count(text[:after.offset(is.Pos())], "\n")
			all = append(all, brokenCopy{rule: id, file: name, decl: i, text: fmt.Sprintf("\n//line %s%s:%d\n%s%s%s\n",
				marker(id), path.Base(name), line, after.between(is.Pos(), is.Name.End()), marker(id), after.between(is.Name.End(), is.End()))})
		}
	}
	return all, nil
}

// marker is in the name of each of a rule's copies, and in the name of its file as the compiler prints it.
func marker(id string) string { return "_broken_" + id + "_" }

// recovers is true if the function itself calls recover, which would do nothing in a copy that is one call deeper.
func recovers(f *ast.FuncDecl) (found bool) {
	ast.Inspect(f, func(node ast.Node) bool {
		if call, isCall := node.(*ast.CallExpr); isCall {
			name, isName := call.Fun.(*ast.Ident)
			found = found || isName && name.Name == "recover"
		}
		_, inner := node.(*ast.FuncLit)
		return !inner
	})
	return found
}

// switched returns the files of the build that has all these copies. The sound code keeps its line numbers.
func switched(root string, all []brokenCopy) (map[string]string, error) {
	byFile := map[string][]brokenCopy{}
	for _, c := range all {
		byFile[c.file] = append(byFile[c.file], c)
	}
	files := map[string]string{}
	for name, inFile := range byFile {
		text, err := read(root, name)
		if err != nil {
			return nil, err
		}
		s, err := parse(text)
		if err != nil {
			return nil, err
		}
		inserts := map[token.Pos]string{}
		for _, c := range inFile {
			f := s.file.Decls[c.decl].(*ast.FuncDecl)
			inserts[f.Body.Lbrace+1] += callOfCopy(f, c.rule, inserts)
			text += c.text
		}
		for _, pos := range slices.Backward(slices.Sorted(maps.Keys(inserts))) {
			text = text[:s.offset(pos)] + inserts[pos] + text[s.offset(pos):]
		}
		files[name] = text
		files[path.Join(path.Dir(name), "broken_rule_switch.go")] = fmt.Sprintf(switchFile, s.file.Name)
	}
	return files, nil
}

// callOfCopy returns the statement that hands a call to a rule's copy. It adds to inserts a name for each parameter that lacks one.
func callOfCopy(f *ast.FuncDecl, id string, inserts map[token.Pos]string) string {
	names := func(list *ast.FieldList) string {
		var all []string
		for _, field := range list.List {
			if len(field.Names) == 0 {
				all = append(all, fmt.Sprint("_", field.Pos()))
				inserts[field.Pos()] = all[len(all)-1] + " "
			}
			for _, name := range field.Names {
				suffix := ""
				if name.Name == "_" {
					suffix = fmt.Sprint(name.Pos())
					inserts[name.End()] = suffix
				}
				all = append(all, name.Name+suffix)
			}
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				all[len(all)-1] += "..."
			}
		}
		return strings.Join(all, ", ")
	}
	call := f.Name.Name + marker(id)
	if f.Recv != nil {
		call = names(f.Recv) + "." + call
	}
	if f.Type.TypeParams != nil {
		call += "[" + names(f.Type.TypeParams) + "]"
	}
	call += "(" + names(f.Type.Params) + ")"
	if f.Type.Results.NumFields() == 0 {
		return fmt.Sprintf("if brokenRule == %q { %s; return };", id, call)
	}
	return fmt.Sprintf("if brokenRule == %q { return %s };", id, call)
}

func read(root, name string) (string, error) {
	data, err := os.ReadFile(filepath.Join(root, name))
	return string(data), err
}
