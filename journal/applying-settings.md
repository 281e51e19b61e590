# Applying the fleet's settings

## The problem

Every server had its own copy of one file. An edit meant copying it to 270 machines and running `reload` until it exited with 0. A server that was away kept its old file for good.
A file that was cut short removed cells with no warning, and the last of two operators to copy won.

## The design

`draftcell apply` makes an **edition**: the fleet file without the five keys that hold credentials and the way to the store. It asks every live server to check it, swaps it into the record store, and tells the servers to look.
Each also looks at its start and about every 15 s, with a read of the key's revision alone, and keeps the edition in its data folder.

Each edition lists the ids of all before it, and one rule decides the rest:

| The store's edition | A server |
| --- | --- |
| Follows its own | Takes it |
| Is missing, or one that its own follows | Puts its own back, if the store has this fleet's lineage |
| Neither | Keeps its own, and `status` says so |

`apply` gathers the editions of the store and of every live server. The file must be an edit of each that no other follows, or the operator names it with `--over`. The new edition then follows them all.

## Options

All of these were settled by reasoning. The cases that decided them are tests in `tests/ops/test_apply.py`.

| For | Chosen | Not chosen, and why |
| --- | --- | --- |
| The order of editions | A list of ancestors | A counter: after a restore, two editions get one number. The date, as the lineage uses: with the store restored and the servers down, an edit of an old file would win and drop a cell. A majority of servers: a new fleet has none, nor has one that a bad edit stopped. |
| What an edit is based on | A line that `apply` writes in the file | A file beside it, which a copy or a commit leaves behind. A serial that the operator raises: a chore in every edit. |
| Spreading | The store, with a call to say "look" | Gossip on the servers' links: a server that joins has no links, and the core would need new messages. A watch: etcd's JSON gateway would hold 270 streams, and SQLite has none. |
| A start | From the folder's copy; the store is asked only if that fails | Reading the store first: a second login for each server in a power cut, which is when etcd is slowest, and 1.8 s more whenever it is down. The price is that a server which missed a key that needs a restart starts twice. |
| Secrets | Never in the store | In it, encrypted: the key for that must still reach every machine, and a certificate is each server's own. |
| Trust in the store | Encrypted and signed with a key from the secret, one copy for each secret of a rotation | Plain text: etcd's password could then add a server that is sent riders' text, or name a plug-in, and a plug-in's argument may hold a key. One copy under the signing secret: in the middle of a rotation, servers would take turns to rewrite it. |
| Files that the settings name | Copied by the playbook; each server checks that it has them | In the store: a drafter may have 512 MiB. Fetched from other servers: a second file server, for what any configuration tool does. |
| Keys that need a restart | The rest applies at once, and they wait | Refusing the edition whole, as `reload` does: a later `revoked` would wait for the restart too. |

`reload` stays. Certificates and secrets are still each machine's files, and a fleet that has never used `apply` works as in 0.4.0.

## Wrong guesses

- A server checks that it could start before it obeys `restart`. The first version checked the settings that it was running, and not its edited file, so it drained and never came back.
- At first only a file with an `edition` line made a command ask the store. But the old whole file on a server has none, and `erase` with it would have passed over newer servers. Commands that change anything now always ask.
- A fleet was taken for new if no server answered and the store had no edition, so nothing was checked for `--deleting`. A first `apply` during a power cut then shortened `retention_s`, and six of six replies expired. Such an edit is now refused if the store has a lineage.

## Since then

Servers now [tell each other of editions](serving-on-the-latest-denials.md) after all, and the store holds [one sealed copy for all secrets](bugs/rotation-leaves-the-old-seal.md).

## Limits

- While the store is down, [only `revoked`](bugs/nothing-applies-without-the-store.md) can be changed.
- Servers do not compare the contents of the files that the settings name.
- The check reads only a corpus's first 5,000 lines. A later fault makes each server keep its old edition, and `apply` exit with 1.
- Restoring the store and every data folder together undoes an edit, as it does an erasure.
