# Pods that come and go

**The problem.** A replica with its own disk and name exited 2 at a new IP address, so every recreated pod needed an operator.
The refusal had a reason: after a power cut five unproven disks are a quorum, and so are five clones.

## A disk that is away

| option | |
|---|---|
| Make the host name the home. | Clones in another namespace have the same names, and would serve. |
| Count the disk as lost. | Lost is written to the journal, so `move-in` could not rescue a whole cluster that a supervisor had already started elsewhere. A lost disk also lowers the suspicion of the others, so it counts for something. |
| **Let it follow, and keep it out of elections.** | Chosen. A leader already verifies an unproven follower that has not promised its view. So it needs no new message or format. |

The cost is that four rebooted disks and one that is away wait for `move-in`, where four and an empty one resume.

Three things followed from starting where the replica used to refuse:

- The machine's marker may be the original's, which the copy would advance, or an earlier disk's, which would condemn the right one. So it is hidden.
- A copy of the leader's disk that sent a pre-vote would depose the leader. So such a replica speaks only when a leader addresses it. Invitations to a later history
  answer only pre-votes, so it answers that history's sync with one.
- The running replica has the directory's lock, and a pod has no moment between two runs. So `move-in` became an order too.

The simulator's sweeps make no disk away; only `away_test.cc` does. In one trial with every second power cut changed to do so, 597 of 600 seeds passed. The other three
swapped in a machine with a marker, which the simulator does not hide, and so failed the replica's check at its start.

## A Service for each server

A headless Service is the usual choice. With it every new pod is away: a restart of all pods, or of one while a zone is down, needs an operator, and each rejoin waits for DNS caches.
A Service's own IP address outlives its pods and differs in a clone, which is just what a home needs. It costs NAT on every datagram (not measured), and relies on kube-proxy to drop stale UDP flows.
Both work, and `pod_life.py addresses` tests the first. There a new pod's name is stale at first, which would give clones their originals' homes until the name moved. So a server with `--listen` exits when its name moves.

A Service named like its pod does not work: the kubelet's `/etc/hosts` gives that name the pod's address.

One StatefulSet for each zone would let the file name the zones. But three sets roll at once, and stop three replicas.

Probes by a command would need the cluster key in every pod, and DNS. A liveness probe that failed with DNS would restart every server, and none could then start. So each server answers for itself, over HTTP.

## The package's test

`make test-deb` failed because `init --first` did not skip the first wait. systemd-nspawn gives its container a boot id of its own, but a unit with `ProtectKernelTunables` sees another,
so the replicas took `init`'s note for one from an earlier boot. The test now runs `init` with that setting too.

## Throwaway clusters

`up --temporary` ends when its output's reader has gone. Watching standard input would end it at once under a CI runner, and a parent's death signal follows a thread, which Go and Java may end early.
