# Fails if two files define a type of one name in one namespace. C++ gives no error for that: the linker
# silently picks one type's functions for both.
FNR == 1 { depth = 0; hidden = 0 }
/^namespace .*\{$/ { space[++depth] = $2; hidden += $2 == "{" }
/^\}  \/\/ namespace/ { hidden -= space[depth--] == "{" }
!hidden && /^(struct|class|enum class) [A-Za-z0-9]+ .*[{]/ {
  name = ""
  for (i = 1; i <= depth; i++) name = name space[i] "::"
  name = name ($1 == "enum" ? $3 : $2)
  if (name in defined) {
    print FILENAME ":" FNR ": " name " is also defined at " defined[name]
    failed = 1
  }
  defined[name] = FILENAME ":" FNR
}
END { exit failed }
