# The sequencer's link

## The question for separate machines

Loopback has no link to fill, so one machine cannot answer these. With each server on a machine of its own:

1. What does the bare link carry, by the size of datagrams and of trains, and what does the sequencer send over it for each operation of `region-churn`?
2. What completes a second with 9f0c80d8, with fuller datagrams and a paced sequencer, and with three copies too? Which stage is then full?
3. At the highest rate that holds, is every answer right through the loss of a zone, and of all power?
