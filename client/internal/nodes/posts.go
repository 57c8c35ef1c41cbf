package nodes

import (
	"context"
	"time"

	"harbor.example/kestrel/api"
)

// longestUpload is how long a node waits for a request's body. A step can't be made smaller for a slow link.
const longestUpload = 15 * time.Second

// A Bulk is payments or transactions in their binary form, which is posted as it is.
type Bulk struct {
	Type string
	Body []byte
}

// PostBulk returns one node's answer to each of so many payments or transactions.
func (s *Set) PostBulk(ctx context.Context, url string, bulk Bulk, count int) ([]api.Outcome, api.Coverage, error) {
	var answer api.BulkAnswer
	covers, err := s.AskOnce(ctx, url, longestUpload, bulk, &answer)
	if err != nil {
		return nil, covers, err
	}
	outcomes, err := answer.Outcomes(count)
	return outcomes, covers, err
}
