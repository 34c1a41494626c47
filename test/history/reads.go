package history

import "slices"

// checkSnapshot checks a successful read or scan.
func (c *checker) checkSnapshot(operation *Operation) {
	snapshot := operation.Snapshot
	if operation.AtVersion != nil {
		if snapshot.Version != *operation.AtVersion {
			c.reportViolation(RuleSnapshot, "read version differs from the requested one: %v", operation)
		}
	} else if bound := c.getLowerBound(operation.Start); snapshot.Version < bound {
		c.reportViolation(RuleFreshRead, "read at version %d began after version %d was reported: %v",
			snapshot.Version, bound, operation)
	}
	if operation.Method == MethodScan {
		c.checkScan(operation)
		return
	}
	expected := make([]Item, len(operation.Keys))
	for index, key := range operation.Keys {
		expected[index] = c.model.getItem(key, snapshot.Version)
	}
	c.compareItems(operation, expected)
}

// checkScan verifies that a page has exactly the rows of the range that it claims to cover, and
// that the covered range and the next page together are the requested range.
func (c *checker) checkScan(operation *Operation) {
	request, page := operation.Scan, operation.Snapshot
	covered := request.Range
	if page.More && request.Reverse {
		covered.Start = page.ContinueKey
	} else if page.More {
		covered.End = page.ContinueKey
	}
	hasProgress := len(page.Items) > 0 && page.ContinueKey != "" &&
		(request.Range.contains(page.ContinueKey) || page.ContinueKey == request.Range.End)
	if page.Covered != covered || len(page.Items) > request.Limit || (page.More && !hasProgress) {
		c.reportViolation(RuleSnapshot, "page of %d rows covers %q with more=%t and continue key %q: %v",
			len(page.Items), page.Covered, page.More, page.ContinueKey, operation)
		return
	}
	expected := c.model.scanItems(covered, page.Version)
	if request.Reverse {
		slices.Reverse(expected)
	}
	c.compareItems(operation, expected)
}

func (c *checker) compareItems(operation *Operation, expected []Item) {
	actual := operation.Snapshot.Items
	index := 0
	for index < len(actual) && index < len(expected) && actual[index] == expected[index] {
		index++
	}
	if index < len(actual) || index < len(expected) {
		c.reportViolation(RuleSnapshot, "row %d at version %d is %v, expected %v: %v", index,
			operation.Snapshot.Version,
			actual[index:min(index+1, len(actual))], expected[index:min(index+1, len(expected))], operation)
	}
}
