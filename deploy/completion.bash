# Completion for tidelock. It reads the commands and flags from --help, so it cannot go stale.
# In zsh: autoload -U bashcompinit && bashcompinit, and then source this file.

_tidelock() {
  local program=${COMP_WORDS[0]} word=${COMP_WORDS[COMP_CWORD]} words
  if ((COMP_CWORD == 1)); then
    words="--help --version $("$program" --help | sed -nE 's/^  ([a-z][a-z-]+) .*/\1/p')"
  elif [[ $word == -* ]]; then
    words=$("$program" "${COMP_WORDS[1]}" --help | sed -nE 's/^  (-.,)?(--[a-z-]+).*/\2/p')
  fi
  COMPREPLY=($(compgen -W "$words" -- "$word"))
}
complete -o default -F _tidelock tidelock
