package server

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/lab/slow"
)

// A stalledReader takes nothing of its answer until it is let go.
type stalledReader struct {
	*httptest.ResponseRecorder
	held  *atomic.Int64
	letGo chan struct{}
}

func (r stalledReader) Write(answer []byte) (int, error) {
	r.held.Add(int64(len(answer)))
	<-r.letGo
	return len(answer), nil
}

func TestSlowReadersHoldOnlySoMuchMemory(t *testing.T) {
	slow.Test(t)
	synctest.Test(t, func(t *testing.T) {
		c, log, _ := aged()
		r := startOn(t, c, backupOf(c, log, remote.MaxPage), log)
		const most = 256 << 20
		size, held, letGo := r.get("/v1/log").Body.Len(), new(atomic.Int64), make(chan struct{})
		for range most/size + 10 {
			go r.mux.ServeHTTP(stalledReader{httptest.NewRecorder(), held, letGo}, httptest.NewRequest(http.MethodGet, "/v1/log", nil))
			synctest.Wait()
		}
		if small := r.get("/v1/log?limit=2").Code; held.Load() > most || small != http.StatusOK {
			t.Errorf("the answers hold %d bytes, and a small page gives %d", held.Load(), small)
		}
		close(letGo)
		if synctest.Wait(); r.get("/v1/log").Body.Len() != size {
			t.Error("the page is not served once they have gone")
		}
	})
}
