// Package manual reads the repository's Markdown pages, for the tests that keep them true.
package manual

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
)

// Block is a fenced block of code.
type Block struct {
	// Info is what follows the opening fence, such as "sh", or "sh norun" for commands that no test can run.
	Info string
	// Text is the block's lines, without the indentation of the list that the block is in.
	Text string
}

var (
	fenced = regexp.MustCompile("(?ms)^( *)```([^\n]*)\n(.*?)^ *```$")
	span   = regexp.MustCompile("`([^`\n]+)`")
)

// Pages returns the text of the README and of every page under docs, by its path from the repository's root.
func Pages(root string) (map[string]string, error) {
	tree, pages := os.DirFS(root), map[string]string{}
	for _, pattern := range []string{"README.md", "docs/*.md", "docs/*/*.md"} {
		paths, err := fs.Glob(tree, pattern)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			text, err := fs.ReadFile(tree, path)
			if err != nil {
				return nil, err
			}
			pages[path] = string(text)
		}
	}
	return pages, nil
}

// Blocks returns a page's fenced blocks, in order.
func Blocks(page string) (blocks []Block) {
	for _, m := range fenced.FindAllStringSubmatch(page, -1) {
		blocks = append(blocks, Block{Info: m[2], Text: strings.ReplaceAll("\n"+m[3], "\n"+m[1], "\n")[1:]})
	}
	return blocks
}

// Prose returns a page without its fenced blocks.
func Prose(page string) string { return fenced.ReplaceAllString(page, "") }

// Spans returns the code that a page's prose has between backquotes.
func Spans(page string) (spans []string) {
	for _, m := range span.FindAllStringSubmatch(Prose(page), -1) {
		spans = append(spans, m[1])
	}
	return spans
}
