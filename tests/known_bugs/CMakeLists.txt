# Each line of cases.txt is a script in cases/ and its flags. Each has 100 ports to itself.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases.txt)
file(STRINGS cases.txt cases)
set(port 10000)
foreach(case IN LISTS cases)
  string(REPLACE " " "" name "LiveKnownBug.${case}")
  separate_arguments(case)
  add_test(NAME ${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect_failure.py $<TARGET_FILE:framelock> ${port} ${case})
  set_tests_properties(${name} PROPERTIES LABELS known_bugs PROCESSORS 2 SKIP_RETURN_CODE 77)
  math(EXPR port "10000 + (${port} - 9900) % 22000")  # Below those that the kernel deals out.
endforeach()

add_test(NAME ExpectFailure COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/expect_failure_test.py)
