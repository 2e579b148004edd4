find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# A suite named Live* holds real processes or sockets to real deadlines, so CTest runs nothing beside it.
# `make test` runs the drills after the rest, one at a time, since their stall watches stall each other.
function(discover_tests target label)
  set(common DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${label} TIMEOUT 600)
  # The longest start first, so that no core waits for them at the end.
  if(label STREQUAL "whole_show")
    set(early COST 10)
  endif()
  gtest_discover_tests(${target} TEST_FILTER -Live* ${common} ${early})
  gtest_discover_tests(${target} TEST_FILTER Live*-LiveDrill.* ${common} RUN_SERIAL ON)
  gtest_discover_tests(${target} TEST_FILTER LiveDrill.* ${common} PROCESSORS 6)
endfunction()

# Fails to link if any part of the nodes needs an instrument.
file(CONFIGURE OUTPUT nodes_alone.cpp CONTENT "int main() {}")
add_executable(nodes_alone ${CMAKE_CURRENT_BINARY_DIR}/nodes_alone.cpp)
target_link_libraries(nodes_alone PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,nodes>)

# Each folder is one test program, labelled with the folder's name, unless it has build rules of its own.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(folder IN LISTS folders)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  elseif(sources)
    add_executable(${folder}_test ${sources})
    target_include_directories(${folder}_test PRIVATE .)
    target_compile_definitions(${folder}_test PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}"
      FRAMELOCK_PROGRAM="$<TARGET_FILE:framelock>")
    add_dependencies(${folder}_test framelock)
    target_link_libraries(${folder}_test PRIVATE sim GTest::gmock_main rapidcheck)
    discover_tests(${folder}_test ${folder})
  endif()
endforeach()

# Under a sanitizer the mutants would take many times as long, and show nothing more.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(mutants ${CMAKE_CURRENT_SOURCE_DIR}/mutants.py ${PROJECT_BINARY_DIR})
  add_test(NAME schedule_sim.mutants COMMAND ${mutants} schedule)
  add_test(NAME whole_show.mutants COMMAND ${mutants} shows)
  set_tests_properties(schedule_sim.mutants PROPERTIES LABELS schedule_sim PROCESSORS 4 COST 40 TIMEOUT 900)
  set_tests_properties(whole_show.mutants PROPERTIES LABELS whole_show PROCESSORS 4 COST 40 TIMEOUT 900)
endif()
