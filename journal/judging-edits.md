# Judging an edit by each cell's verifiers

Testers found [three edits](bugs/edits-that-darkened-cells.md) that `apply` took and that stopped cells or changed their model. All had two verifiers in the file, which was the only check.

## The rule

For each cell, take the verifiers that it may use by the new settings. One of them must be meant to run the cell's model. And if the cell can use a running verifier now, one of them must be running now.

## Options

| Option | Why not |
| --- | --- |
| Ask for two verifiers for each cell | A pilot on three verifiers leaves `[model]` one, and so may `lend = false`. 0.7.0 served both, and they are reasonable trials. `status` names the zone, or the lone engine, instead. |
| Make every server check the rule at its start | A fleet that 0.7.0 left with one dark cell would not start at all after the upgrade. The rule is about edits, so only `apply` and `reload` use it, and only for cells that the edit makes worse. |
| Let primaries use a verifier that the file has made absent, until it restarts | It would allow the move in one edit. But a pool would then depend on what each server last heard, and not on the settings alone, and an heir finds its helpers by working out the same pool. Two edits cost an operator one more command. |

None of those was built. The choice was by reading.

## A wrong guess

Without lending, a spare seemed unable to check a cell's sessions, since it holds none of its text. The rule would then have had to know which candidates were standbys. In the simulator, a cell whose only verifier was its seventh candidate served all of its riders, with and without a cache. So the candidates are enough.

## What it does not do

A server that is down when the edit is made counts as not running, but as having its verifier later. If no verifier is running, any edit that leaves each cell one is taken, since that is how a fleet is mended.
