# Doubt and rivals

From cluster version 4 on, a batch may say that its sequencer doubted that every running holder could be heard.
A lease whose deadline passes in doubt is overdue: its holder can still renew it, and it yields to a rival that is being heard.
