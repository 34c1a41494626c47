package simulation

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "long-snapshot-sees-later-commits", directory: "internal/store/bundled/shard",
		original: "result := p.export.Read(ctx, request)",
		replacement: "latest, err := d.engine.OpenExport(nil)\nif err != nil {\n" +
			"return store.NewFailedResult(err)\n}\n" +
			"defer latest.Close()\nresult := latest.Read(ctx, request)\nresult.Version = *request.Version",
		layout: "archive", faults: "crash", expected: `(?m)^snapshot: .*"Node":"node-`,
	}, plantedBug{
		name: "restore-keeps-deleted-keys", directory: "internal/archive",
		original: "if change.Kind == txn.MutationDelete {", replacement: "if false {",
		layout: "archive", faults: "crash-archiver", expected: `(?m)^snapshot: .*"Node":"restore"`,
	}, plantedBug{
		name: "restore-without-last-segment", directory: "internal/archive",
		original:    "visitInOrder(ctx, p.segments,",
		replacement: "visitInOrder(ctx, p.segments[:max(len(p.segments)-1, 0)],",
		layout:      "archive-sharded", faults: "crash", expected: `(?m)^snapshot: .*"Node":"restore"`,
	})
}
