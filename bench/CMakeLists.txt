# Built only by `make bench`, so that nothing else needs the peers' libraries.
add_executable(emulator_load emulator_load.cpp)

file(GLOB one_camera_sources CONFIGURE_DEPENDS one_camera/*.cpp)
add_executable(one_camera ${one_camera_sources})
target_link_libraries(one_camera PRIVATE rist srt)

add_executable(rtp_load rtp_load.cpp)
target_include_directories(rtp_load PRIVATE ../tests)

add_executable(rtp_show rtp_show/main.cpp)
target_include_directories(rtp_show PRIVATE ../tests)

add_executable(clock_contest clock/main.cpp clock/chrony.cpp)

add_executable(full_logs interfaces/full_logs.cpp)

add_executable(as_run_month as_run_month.cpp)

add_executable(incidents_month incidents_month.cpp)

add_executable(code_risk code_risk.cpp)

add_executable(cold_cuts cold_cuts.cpp)

add_executable(packet_passes packet_passes.cpp)

add_executable(roofline roofline.cpp)

add_executable(lending lending.cpp)

add_executable(wide_area match/wide_area.cpp)

foreach(program IN ITEMS as_run_month clock_contest code_risk cold_cuts emulator_load full_logs incidents_month lending one_camera packet_passes roofline rtp_load rtp_show wide_area)
  target_include_directories(${program} PRIVATE .)
  target_link_libraries(${program} PRIVATE sim CLI11::CLI11)
  target_compile_definitions(${program} PRIVATE FRAMELOCK_PROGRAM="$<TARGET_FILE:framelock>")
  add_dependencies(${program} framelock)
endforeach()
