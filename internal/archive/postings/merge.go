package postings

import "slices"

// cursor is the current posting of a source.
type cursor struct {
	Reader
	source Source
}

func (c *cursor) advance() (hasPosting bool, err error) {
	for !c.Next() {
		if err := c.Err(); err != nil {
			return false, err
		}
		block, err := c.source()
		if block == nil {
			return false, err
		}
		c.Reset(block)
	}
	return true, nil
}

// Merge passes the distinct postings of sources to emit, in ascending blocks.
func Merge(sources []Source, emit func(Block) error) error {
	// cursors are sorted. For the few sources of a merge, that takes fewer comparisons than a heap.
	var cursors []*cursor
	for _, source := range sources {
		next := &cursor{source: source}
		if hasPosting, err := next.advance(); err != nil {
			return err
		} else if hasPosting {
			cursors = append(cursors, next)
		}
	}
	compareCursors := func(a, b *cursor) int { return Compare(a.Posting, b.Posting) }
	slices.SortFunc(cursors, compareCursors)
	var writer Writer
	for len(cursors) > 0 {
		first := cursors[0]
		if writer.Add(first.Posting); writer.IsFull() {
			if err := emit(writer.TakeBlock()); err != nil {
				return err
			}
		}
		if hasPosting, err := first.advance(); err != nil {
			return err
		} else if !hasPosting {
			cursors = cursors[1:]
		} else if len(cursors) > 1 && compareCursors(first, cursors[1]) > 0 {
			index, _ := slices.BinarySearchFunc(cursors[2:], first, compareCursors)
			copy(cursors, cursors[1:index+2])
			cursors[index+1] = first
		}
	}
	if block := writer.TakeBlock(); block.Data != nil {
		return emit(block)
	}
	return nil
}
