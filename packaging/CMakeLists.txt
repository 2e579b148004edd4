include(GNUInstallDirs)

install(TARGETS framelock)
# The manual keeps the source's layout, so that its links lead somewhere. Prometheus may read alerts.yml from
# the top, where every release has had it.
install(DIRECTORY ../docs ../drills ../examples ../journal DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT manual)
install(FILES ../README.md ../CHANGELOG.md alerts.yml DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT manual)
install(FILES alerts.yml grafana.json framelock-srt@.service DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging
        COMPONENT manual)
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
# The units reload by /bin/kill, which is in procps.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "procps, systemd | systemd-sysusers, systemd | systemd-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS ffmpeg)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
include(CPack)
