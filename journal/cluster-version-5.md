# Cluster version 5

Version 5 may change until 0.6.0 is released. This file keeps its list, and says why each format is as it is.

## The list

| change | why it needs the version |
|---|---|
| Disk format 15, backup format 11, and a mark in new keys | The files' layouts are those of version 4. Release 0.5.0 would replay such a log by the old rules, so it must refuse the files. |
