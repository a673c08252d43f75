# CHK81: jitter stalls imports

See [CHK80](CHK80.md).
