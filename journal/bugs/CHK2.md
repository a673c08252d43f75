# CHK2: a recovery although two former witnesses had only crashed (open, no test)

- **Found by:** a model tester, once in 14 clusters under random faults on 2f0f4773, with three groups of three nodes.
- **Symptom:** a cluster recovery discarded 1,200 acknowledged commits that were not durable. It reported their epochs as `lost`, and the history had no other anomaly.
- **Sequence:** nodes 4 and 5 get SIGKILL, and the last replica, node 6, loses power. Its witnesses are nodes 7 to 9. The group is still being sealed 2 s later, when a short split leaves node 9 as the
  only witness. Nodes 7 and 8 then get SIGKILL, and node 9 loses power. The successors of 7 and 8 log "shared memory has the ends of 0 of its logs".
- **Not traced:** all of the last ack set lost power, which P1 may exclude. But nodes 7 and 8 had held those records, and their hosts kept running.
