# Installs the manual. A link to a file that only the source tree has becomes text with its path.

cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH source_directory)
set(manual_directory "${CMAKE_INSTALL_PREFIX}/share/doc/zenith")
file(INSTALL "${source_directory}/docs" "${source_directory}/README.md" "${source_directory}/CHANGELOG.md"
     DESTINATION "${manual_directory}")

file(GLOB_RECURSE pages "$ENV{DESTDIR}${manual_directory}/*.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REPLACE "](LICENSE)" "](copyright)" text "${text}")
  string(REGEX REPLACE "\\[([^]]+)\\]\\((\\.\\./)?packaging/((examples|prometheus)/[^)]*)\\)"
         "\\1 (`PREFIX/share/zenith/\\3`)" text "${text}")
  string(REGEX REPLACE "\\[([^]]+)\\]\\((\\.\\./)?((bench|journal|packaging|scripts|src|tests)/[^)#]*)[^)]*\\)"
         "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
