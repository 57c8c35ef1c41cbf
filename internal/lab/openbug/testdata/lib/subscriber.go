// subscriber GENESIS ANCHOR NODES ADDRESS CURSOR SECONDS prints each page that Subscribe gives. The cursor "now" is FinalCursor.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

func get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	a := os.Args
	c := get(client.New(client.Config{Genesis: get(client.ReadGenesis(a[1])), Anchor: a[2], Nodes: strings.Split(a[3], ",")}))
	ctx, cancel := context.WithTimeout(context.Background(), get(time.ParseDuration(a[6]+"s")))
	defer cancel()
	var key chain.Key
	get(0, key.UnmarshalText([]byte(a[4])))
	var list client.Watchlist
	list.Add(key)
	if a[5] == "now" {
		a[5] = get(c.FinalCursor(ctx))
	}
	fmt.Println("end", c.Subscribe(ctx, &list, a[5], func(p client.Page) error {
		for _, o := range p.Outcomes {
			fmt.Println("paid", o.Payment.Amount, time.Now().UnixMilli())
		}
		fmt.Println("next", p.Next)
		return nil
	}))
}
