package folder

import "errors"

func identifyFile(string) (string, error) { return "", errors.New("anchors don't run on Windows") }
