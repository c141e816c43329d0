# Markers that missed a run

**How it showed.** A replica ran once as another user, or with another `marker_directory`. An older copy was put back and run as before. It passed for
`verified`, and that one disk gave a lease two holders. The opposite happened when five disks moved to other machines and back: all were `lost`, though they were the newest.

**Cause.** A marker speaks only for the runs that used it, and nothing tied a disk to one marker.

**Fix.** The first run records its user and marker directory in the disk's [home](../docs/storage.md#home), and any other is refused until `move-in`. That command clears the
marker, so a moved disk is unproven.

Ignoring a marker that is behind the journal's oldest write was tried, and was worse. A rebuilt disk numbers its writes from 1, so its marker is behind any older
volume, and those were then served.

**Tests.** `Disks.OneDoesNotRunWithASecondMarker`, `Disks.OnesThatMoveAwayAndBack…`, and `Disks.OldVolumesThatArePutBack…` against the wrong fix.

**Cost.** A change of user or directory needs `move-in`, even after a reboot.
