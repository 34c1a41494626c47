// Command checklinks checks the relative links, with their anchors, of every Markdown file under the
// directory in its argument. It follows no URL.
package main

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ +(.*\S)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: checklinks DIRECTORY")
		os.Exit(2)
	}
	problems, err := findBrokenLinks(os.DirFS(os.Args[1]))
	if err != nil {
		problems = append(problems, err.Error())
	}
	if len(problems) > 0 {
		fmt.Fprintln(os.Stderr, strings.Join(problems, "\n"))
		os.Exit(1)
	}
}

func findBrokenLinks(files fs.FS) (problems []string, err error) {
	err = fs.WalkDir(files, ".", func(source string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.IsDir() && entry.Name() == ".git":
			return fs.SkipDir
		case path.Ext(source) != ".md":
			return nil
		}
		text, err := readWithoutCodeBlocks(files, source)
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			if err := checkLink(files, source, match[1]); err != nil {
				problems = append(problems, fmt.Sprintf("%s: link %s: %v", source, match[1], err))
			}
		}
		return err
	})
	return problems, err
}

func checkLink(files fs.FS, source, link string) error {
	reference, err := url.Parse(link)
	if err != nil || reference.IsAbs() {
		return err
	}
	target := source
	if reference.Path != "" {
		target = path.Join(path.Dir(source), reference.Path)
	}
	if reference.Fragment == "" || path.Ext(target) != ".md" {
		_, err := fs.Stat(files, target)
		return err
	}
	text, err := readWithoutCodeBlocks(files, target)
	if err == nil && !slices.Contains(listAnchors(text), reference.Fragment) {
		return fmt.Errorf("%s has no heading with the anchor %q", target, reference.Fragment)
	}
	return err
}

func readWithoutCodeBlocks(files fs.FS, name string) (string, error) {
	content, err := fs.ReadFile(files, name)
	return codeBlockPattern.ReplaceAllString(string(content), ""), err
}

// listAnchors returns the anchors that GitHub derives from the headings of text.
func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}
