include(GNUInstallDirs)

install(TARGETS framelock)
install(DIRECTORY ../docs ../examples ../drills DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../README.md ../CHANGELOG.md alerts.yml grafana.json DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME framelock.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME framelock.conf)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 60-framelock.conf)

foreach(role venue router receiver desk)
  configure_file(framelock-role@.service.in framelock-${role}@.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/framelock-${role}@.service DESTINATION lib/systemd/system)
endforeach()
install(FILES framelock-srt@.service DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The framelock project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live production router for distant venues")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Carries cameras from venues to hubs over several internet paths, holds them to a fixed
delay, and cuts between them on an exact frame, through the loss of any path or router.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers, systemd | systemd-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS ffmpeg)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
include(CPack)
